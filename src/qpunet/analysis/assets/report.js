// Draws the sweep that report.html embeds.
"use strict";

function readEmbeddedJson(id) {
  return JSON.parse(document.getElementById(id).textContent);
}

const compressedDetails = readEmbeddedJson("details");

function unpackDetails(index) {
  const bytes = Uint8Array.from(atob(compressedDetails[index]), (letter) => letter.charCodeAt(0));
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  return new Response(stream).json();
}

const reportView = new SweepView(unpackDetails);

function createPage() {
  return reportView.createElements();
}

reportView.setOverview(readEmbeddedJson("overview"));
renderPage();
