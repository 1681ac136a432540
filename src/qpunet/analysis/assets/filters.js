// The filters of a sweep's page. Each has its own setting and fixed options, and all views obey them.
"use strict";

/** Returns [key, values] for each key that varies, without those that only repeat an earlier key. */
function listFilters(rows, varyingKeys) {
  const filters = new Map();
  for (const key of varyingKeys) {
    const values = new Map(listDistinct(rows.map((row) => row.values[key])).map((value, index) => [value, index]));
    const partition = String(rows.map((row) => values.get(row.values[key])));
    if (!filters.has(partition)) filters.set(partition, [key, [...values.keys()]]);
  }
  return [...filters.values()];
}

/** Returns the filters' `card`, the `chosen` [key, value] pairs, and `isVisible(row)`. */
function applyFilters(filters) {
  const chosen = [];
  const controls = filters.map(([key, values]) => {
    const [value, control] = createChoice(`at.${key}`, key, [["", "all"], ...values.map((text) => [`=${text}`, text])]);
    if (value) chosen.push([key, value.slice(1)]);
    return control;
  });
  const clearFilters = () => chosen.length && pushSettings(Object.fromEntries(filters.map(([key]) => [`at.${key}`, ""])));
  const content = isPrinting
    ? chosen.map((pair) => pair.join(" = ")).join(", ")
    : createBlock("controls", controls, createButton("Clear", clearFilters, { ariaDisabled: String(!chosen.length) }));
  return {
    card: filters.length && content ? createCard("filters", "Filters", content) : null,
    chosen,
    isVisible: (row) => chosen.every(([key, value]) => row.values[key] === value),
  };
}
