"""One resolved configuration. The models mirror the sweep file's tables; times are seconds."""

import hashlib
import math
import re
from typing import Annotated, Any, Literal, Self, get_args

from pydantic import AfterValidator, BeforeValidator, Discriminator, Field, Tag, model_validator

from qpunet.spec.bases import BASES, read_declared_basis
from qpunet.spec.decoder_options import DECODER_NAMES, PLUGIN_PREFIX, DecoderOptions
from qpunet.spec.units import format_time
from qpunet.spec.validation import (
    MAX_LABEL_LENGTH,
    NOT_BOOLEAN,
    PLAIN_COUNT,
    Duration,
    FrozenModel,
    Label,
    Probability,
    TimeLimit,
    UnboundedRatio,
    build_choice_validator,
    format_value,
    match_choice,
)

MAX_QPU_COUNT = 4096
MAX_QPU_SIZE = 1_000_000
MAX_SHOTS = 10**12
MAX_BATCH_SIZE = 1 << 24
MAX_BATCH_COUNT = 1_000_000
"""Applies where `batch_size` is given."""
MAX_ANALYZER_COUNT = 1_000_000
MAX_SWITCH_COUNT = 4096
MAX_BORROW_DEPTH = 16
MAX_PREFETCH_DEPTH = 1000
DEFAULT_DATA_QUBITS = 50
DEFAULT_PRECISION = 1.3
MAX_PRECISION = 100

GENERATOR_NAMES = (
    "surface_code:rotated_memory_x",
    "surface_code:rotated_memory_z",
    "surface_code:unrotated_memory_x",
    "surface_code:unrotated_memory_z",
    "repetition_code:memory",
    "color_code:memory_xyz",
    *(
        f"{experiment}_{basis}"
        for experiment in (
            "toric_code:memory",
            "color_code:memory",
            "bicycle_code:memory",
            "honeycomb_code:memory",
            "surface_code:lattice_surgery",
            "surface_code:transversal_cnot",
        )
        for basis in "xz"
    ),
)
_PHASE_COUNTS = {"surface_code:lattice_surgery": 3, "surface_code:transversal_cnot": 2}
NoiseModelName = Literal["standard", "si1000"]
TopologyName = Literal["all_to_all", "grid", "ring", "line"]
PartitionName = Literal[
    "auto", "graph", "hypergraph", "contiguous", "strips", "tiles", "rows", "columns", "random"
]
RemoteGateName = Literal["auto", "gate", "state"]
PackingName = Literal["auto", "none", "full"]
ObjectiveName = Literal["accuracy", "measured", "ebits", "duration"]
TickBarrierName = Literal["none", "qpu", "global"]


def _match_decoder(value: object) -> str:
    if isinstance(value, str) and re.fullmatch(PLUGIN_PREFIX + r"[\w.-]{1,100}", value):
        return value
    return match_choice(value, DECODER_NAMES)


def _classify_list(value: object) -> str:
    return "@list" if isinstance(value, list | tuple) else "@scalar"


def _classify_automatic(value: object) -> str:
    return "@auto" if isinstance(value, str) and not value.strip().isdigit() else "@scalar"


def _check_pair_bias(weights: tuple[float, float, float]) -> tuple[float, float, float]:
    if not any(weights):
        raise ValueError("expected a positive weight for at least one of X, Y and Z")
    return weights


def _classify_circuit(value: object) -> str:
    is_stored = isinstance(value, StoredCircuit) or (isinstance(value, dict) and "digest" in value)
    return "@stored" if is_stored else "@generated"


_SCALAR, _LIST, _SCALAR_OR_LIST = Tag("@scalar"), Tag("@list"), Discriminator(_classify_list)
_FAIL_FAST = Field(fail_fast=True)
_Count = Annotated[int, Field(ge=1, le=MAX_SHOTS), PLAIN_COUNT]
_Index = Annotated[int, Field(ge=0, lt=1 << 31, strict=True)]
_QubitCount = Annotated[int, Field(ge=0, le=MAX_QPU_SIZE), NOT_BOOLEAN]
_QubitCounts = Annotated[
    Annotated[_QubitCount, _SCALAR] | Annotated[tuple[_QubitCount, ...], _FAIL_FAST, _LIST],
    _SCALAR_OR_LIST,
]
_SuccessProbability = Annotated[float, Field(ge=1e-12, le=1), NOT_BOOLEAN]
_Fidelity = Annotated[float, Field(ge=0.25, le=1), NOT_BOOLEAN]
Distance = Annotated[int, Field(ge=2, le=100_000), NOT_BOOLEAN]
_Weight = Annotated[float, Field(ge=0, le=1e12), NOT_BOOLEAN]
_PairBias = Annotated[tuple[_Weight, _Weight, _Weight], AfterValidator(_check_pair_bias)]
_ProtocolError = Annotated[float, Field(ge=0, le=0.5), NOT_BOOLEAN]
_FailureRate = Annotated[float, Field(ge=0, le=1e12), NOT_BOOLEAN]
_Automatic = Annotated[Literal["auto"], build_choice_validator(["auto"]), Tag("@auto")]
_Digest = Annotated[str, Field(pattern=r"^[0-9a-f]{64}$")]
NoiseModel = Annotated[NoiseModelName, build_choice_validator(get_args(NoiseModelName))]
Basis = Annotated[Literal["x", "z"], build_choice_validator(BASES)]


def count_generated_rounds(generator: str, rounds: int) -> int:
    """Return all rounds of a generated experiment that has `rounds` in each of its phases."""
    return rounds * _PHASE_COUNTS.get(generator.rpartition("_")[0], 1)


def hash_circuit_text(text: str | bytes) -> str:
    """Return the digest that identifies a stored circuit or plan file."""
    return hashlib.sha256(text.encode() if isinstance(text, str) else text).hexdigest()


def _check_coherence_times(prefix: str, t1: float, t2: float) -> None:
    if t2 > 2 * t1:
        raise ValueError(
            f"{prefix}t2 = {format_time(t2)} exceeds twice {prefix}t1 = {format_time(t1)}"
        )


def _check_qpu_pairs(key: str, pairs: list[tuple[int, int]], qpu_count: int) -> None:
    seen = set()
    for pair in pairs:
        if max(pair) >= qpu_count or pair[0] == pair[1]:
            raise ValueError(
                f"{key} has {list(pair)}: expected two different QPU indices below "
                f"network.qpu_count = {qpu_count}"
            )
        if frozenset(pair) in seen:
            raise ValueError(f"{key} has the link {list(pair)} twice")
        seen.add(frozenset(pair))


class StoredCircuit(FrozenModel):
    """A circuit whose Stim text travels separately.

    Attributes:
        digest: `hash_circuit_text` of the text.
        name: a label for results.
        noise: a label for results: the strength of the noise that the client added to the text.
        noise_model: likewise, the model of that noise.
        alternate_rounds: likewise, whether the client reversed every second round of the text.
        distance: a label for results and fits: the distance of the code.
        basis: pairs results for X plus Z. A `name` like `memory_x` gives its default.
    """

    digest: _Digest
    name: Label
    noise: Probability | None = None
    noise_model: NoiseModel = "standard"
    alternate_rounds: bool = False
    distance: Distance | None = None
    basis: Basis | None = None

    @model_validator(mode="before")
    @classmethod
    def _set_default_basis(cls, values: Any) -> Any:
        if isinstance(values, dict) and values.get("basis") is None:
            name = str(values.get("name"))[:MAX_LABEL_LENGTH]
            return {**values, "basis": read_declared_basis(name)}
        return values


class GeneratedCircuit(FrozenModel):
    """A circuit from a generator. `rounds` defaults to `distance`."""

    generator: Annotated[str, build_choice_validator(GENERATOR_NAMES)]
    distance: Distance
    rounds: _Count
    noise: Annotated[float, Field(ge=0, le=0.75), NOT_BOOLEAN] = 0.0
    noise_model: NoiseModel = "standard"
    alternate_rounds: bool = False

    @model_validator(mode="before")
    @classmethod
    def _set_default_rounds(cls, values: Any) -> Any:
        if isinstance(values, dict) and "distance" in values:
            return {"rounds": values["distance"], **values}
        return values

    @model_validator(mode="before")
    @classmethod
    def _apply_basis(cls, values: Any) -> Any:
        """`basis` completes a generator's name, which then is the only record of it."""
        if not isinstance(values, dict) or "basis" not in values:
            return values
        values = dict(values)
        if (spelling := values.pop("basis")) is None:
            return values
        if (basis := str(spelling).strip().lower()) not in BASES:
            raise ValueError(f"basis = {format_value(spelling)}: expected x or z")
        name = str(values.get("generator")).strip().lower().replace("-", "_")
        if name in GENERATOR_NAMES and not name.endswith(f"_{basis}"):
            raise ValueError(f"basis = {basis!r} is not that of generator = {name!r}")
        return values | {"generator": f"{name.removesuffix(f'_{basis}')}_{basis}"}


class LinkValues(FrozenModel):
    """The values that may differ between links. None keeps the value of `Link`."""

    success_probability: _SuccessProbability | None = None
    attempt_time: Duration | None = None
    deadline: TimeLimit | None = None
    fidelity: _Fidelity | None = None
    pair_bias: _PairBias | None = None
    erasure_probability: Probability | None = None


class Switch(LinkValues):
    """An optical switch, and values for the links through it. `qpus` is None for all QPUs."""

    qpus: Annotated[tuple[_Index, ...], Field(min_length=2, fail_fast=True)] | None = None
    analyzer_count: Annotated[int, Field(ge=1, le=MAX_ANALYZER_COUNT), NOT_BOOLEAN] = 1
    reconfiguration_time: Duration = 0.0


class Network(FrozenModel):
    """The QPUs, their sizes and which of them are linked.

    Attributes:
        switch: a link goes through the first of them that has both of its QPUs.
    """

    qpu_count: Annotated[int, Field(ge=1, le=MAX_QPU_COUNT), NOT_BOOLEAN]
    data_qubits: _QubitCounts = DEFAULT_DATA_QUBITS
    comm_qubits: _QubitCounts = 4
    topology: Annotated[
        Annotated[TopologyName, build_choice_validator(get_args(TopologyName)), _SCALAR]
        | Annotated[tuple[tuple[_Index, _Index], ...], _FAIL_FAST, _LIST],
        _SCALAR_OR_LIST,
    ] = "all_to_all"
    switch: Annotated[tuple[Switch, ...], Field(max_length=MAX_SWITCH_COUNT, fail_fast=True)] = ()

    @model_validator(mode="after")
    def _check_lists(self) -> Self:
        for key, counts in (("data_qubits", self.data_qubits), ("comm_qubits", self.comm_qubits)):
            if isinstance(counts, tuple) and len(counts) != self.qpu_count:
                raise ValueError(
                    f"{key} has {len(counts)} entries, but qpu_count = {self.qpu_count}"
                )
        if isinstance(self.topology, tuple):
            _check_qpu_pairs("topology", list(self.topology), self.qpu_count)
        for index, qpus in enumerate(switch.qpus for switch in self.switch):
            if qpus and (max(qpus) >= self.qpu_count or len(set(qpus)) < len(qpus)):
                raise ValueError(
                    f"switch[{index}].qpus = {format_value(list(qpus))}: expected different QPU "
                    f"indices below qpu_count = {self.qpu_count}"
                )
        return self


class LinkOverride(LinkValues):
    """Values for the link between two QPUs, which precede those of its switch."""

    qpus: tuple[_Index, _Index]


class Link(FrozenModel):
    """Pair generation and storage. `pair_bias` weighs a fresh pair's X, Y and Z errors."""

    success_probability: _SuccessProbability = 0.05
    attempt_time: Duration = 1e-3
    deadline: TimeLimit = math.inf
    fidelity: _Fidelity = 0.97
    pair_bias: _PairBias = (1.0, 1.0, 1.0)
    erasure_probability: Probability = 0.0
    memory_t1: TimeLimit = math.inf
    memory_t2: TimeLimit = 2.0
    cutoff: TimeLimit = 0.1
    purification_rounds: Annotated[
        Annotated[int, Field(ge=0, le=16), NOT_BOOLEAN, _SCALAR] | _Automatic,
        Discriminator(_classify_automatic),
    ] = 0
    max_parallel_attempts: Annotated[int, Field(ge=1, le=MAX_QPU_SIZE), NOT_BOOLEAN] | None = None
    borrow_depth: Annotated[int, Field(ge=0, le=MAX_BORROW_DEPTH), NOT_BOOLEAN] = 2
    override: Annotated[tuple[LinkOverride, ...], _FAIL_FAST] = ()

    @model_validator(mode="after")
    def _check_memory(self) -> Self:
        _check_coherence_times("memory_", self.memory_t1, self.memory_t2)
        return self


class QpuOverride(FrozenModel):
    """Values for some QPUs. None keeps the value of `Qpu`."""

    qpus: Annotated[tuple[_Index, ...], Field(min_length=1, fail_fast=True)]
    t1: TimeLimit | None = None
    t2: TimeLimit | None = None
    protocol_error: _ProtocolError | None = None
    attempt_dephasing: _ProtocolError | None = None
    failure_rate: _FailureRate | None = None


class Qpu(FrozenModel):
    """Coherence of data qubits, operation times, and the noise of protocol operations."""

    t1: TimeLimit = math.inf
    t2: TimeLimit = 10.0
    one_qubit_gate_time: Duration = 10e-6
    two_qubit_gate_time: Duration = 200e-6
    measurement_time: Duration = 500e-6
    reset_time: Duration = 50e-6
    protocol_error: _ProtocolError = 0.001
    attempt_dephasing: _ProtocolError = 0.0
    failure_rate: _FailureRate = 0.0
    tick_barrier: Annotated[TickBarrierName, build_choice_validator(get_args(TickBarrierName))] = (
        "none"
    )
    override: Annotated[tuple[QpuOverride, ...], _FAIL_FAST] = ()

    @model_validator(mode="after")
    def _check_coherence(self) -> Self:
        _check_coherence_times("", self.t1, self.t2)
        # Stored sweeps may have entries that are invalid only together. The compiler rejects those.
        has_invalid_entry = any((x.t2 or self.t2) > 2 * (x.t1 or self.t1) for x in self.override)
        if has_invalid_entry and (problem := self.find_invalid_coherence()):
            raise ValueError(problem)
        return self

    def find_invalid_coherence(self) -> str | None:
        """Describe a QPU whose T2 exceeds twice its T1 once all overrides apply, if one does."""
        sources: dict[str, dict[int, tuple[str, float]]] = {"t1": {}, "t2": {}}
        for index, entry in enumerate(self.override):
            for key, times in sources.items():
                if time := getattr(entry, key):
                    times |= dict.fromkeys(entry.qpus, (f"override[{index}].", time))
        for qpu in sorted(sources["t1"].keys() | sources["t2"].keys()):
            t1_prefix, t1 = sources["t1"].get(qpu, ("", self.t1))
            t2_prefix, t2 = sources["t2"].get(qpu, ("", self.t2))
            if t2 > 2 * t1:
                return (
                    f"{t2_prefix or t1_prefix}t2 = {format_time(t2)} exceeds twice "
                    f"{t1_prefix or t2_prefix}t1 = {format_time(t1)} on QPU {qpu}"
                )
        return None


class StoredPlanFile(FrozenModel):
    """A plan file whose text travels separately. `name` is a label for results."""

    digest: _Digest
    name: Label


class PlanOptions(FrozenModel):
    """What the planner may choose.

    Attributes:
        partition: a strategy, or the initial QPU by Stim qubit index (None for an unused index).
        partition_name: a label for results: the file that an explicit partition came from.
        file: a plan that replaces the search, and every other option but `prefetch_depth`.
        effort: a factor on the work of the search.
        prefetch_depth: "auto" is the better of 0 and no limit, or the plan file's depth.
    """

    partition: Annotated[
        Annotated[PartitionName, build_choice_validator(get_args(PartitionName)), _SCALAR]
        | Annotated[tuple[_Index | None, ...], _FAIL_FAST, _LIST],
        _SCALAR_OR_LIST,
    ] = "auto"
    partition_name: Label | None = None
    remote_gate: Annotated[RemoteGateName, build_choice_validator(get_args(RemoteGateName))] = (
        "auto"
    )
    packing: Annotated[PackingName, build_choice_validator(get_args(PackingName))] = "auto"
    objective: Annotated[ObjectiveName, build_choice_validator(get_args(ObjectiveName))] = (
        "accuracy"
    )
    max_imbalance: UnboundedRatio = 0.1
    effort: Annotated[float, Field(ge=0.1, le=100), NOT_BOOLEAN] = 1.0
    prefetch_depth: Annotated[
        Annotated[int, Field(ge=0, le=MAX_PREFETCH_DEPTH), NOT_BOOLEAN, _SCALAR] | _Automatic,
        Discriminator(_classify_automatic),
    ] = "auto"
    file: StoredPlanFile | None = None

    @model_validator(mode="after")
    def _check_file_alone(self) -> Self:
        allowed = {"file", "prefetch_depth"}
        if self.file and (keys := self.model_dump(exclude_defaults=True, exclude=allowed)):
            raise ValueError(f"file = {self.file.name!r} fixes the plan, so remove {min(keys)}")
        return self


class EstimateOptions(FrozenModel):
    """An estimate ends once its 95% interval is within a factor of `precision` on each side."""

    precision: Annotated[float, Field(ge=1.01, le=MAX_PRECISION), NOT_BOOLEAN] = DEFAULT_PRECISION


class Budget(FrozenModel):
    """Limits that a plan must meet. None is no limit."""

    min_pair_fidelity: Probability | None = None
    max_ebits: UnboundedRatio | None = None
    max_duration: TimeLimit | None = None


def _check_overridden_qpus(overrides: tuple[QpuOverride, ...], qpu_count: int) -> None:
    seen: set[tuple[int, str]] = set()
    for entry in overrides:
        if max(entry.qpus) >= qpu_count:
            raise ValueError(
                f"qpu.override has QPU {max(entry.qpus)}, but network.qpu_count = {qpu_count}"
            )
        keys = entry.model_dump(exclude_none=True, exclude={"qpus"})
        assignments = {(qpu, key) for qpu in entry.qpus for key in keys}
        if repeated := assignments & seen:
            raise ValueError("qpu.override sets QPU {}'s {} twice".format(*min(repeated)))
        seen |= assignments


class Configuration(FrozenModel):
    """One circuit on one network with one set of plan options.

    Attributes:
        series: the keys that may vary between the points of its fit. None allows all that can.
    """

    circuit: Annotated[
        Annotated[StoredCircuit, Tag("@stored")] | Annotated[GeneratedCircuit, Tag("@generated")],
        Discriminator(_classify_circuit),
    ]
    label: Label | None = None
    series: Annotated[tuple[Label, ...], Field(max_length=100)] | None = None
    shots: _Count = 1_000_000
    seed: Annotated[int, Field(ge=0, le=(1 << 63) - 1), NOT_BOOLEAN] = 0
    decoder: Annotated[str, BeforeValidator(_match_decoder)] = "auto"
    decoder_options: DecoderOptions = DecoderOptions()
    max_errors: _Count | None = None
    batch_size: Annotated[int, Field(ge=1, le=MAX_BATCH_SIZE), PLAIN_COUNT] | None = None
    rounds: _Count | None = None
    postselected_detectors: Annotated[
        Annotated[Literal["all"], build_choice_validator(["all"]), _SCALAR]
        | Annotated[tuple[_Index, ...], _FAIL_FAST, _LIST],
        _SCALAR_OR_LIST,
    ] = ()
    network: Network
    link: Link = Link()
    qpu: Qpu = Qpu()
    plan: PlanOptions = PlanOptions()
    budget: Budget = Budget()
    estimate: EstimateOptions | None = None

    @property
    def round_count(self) -> int | None:
        """The number of rounds for per-round rates, where it is known."""
        if isinstance(self.circuit, GeneratedCircuit):
            return count_generated_rounds(self.circuit.generator, self.circuit.rounds)
        return self.rounds

    @model_validator(mode="after")
    def _check_counts(self) -> Self:
        if self.rounds not in (None, self.round_count):
            raise ValueError(f"rounds = {self.rounds}, but circuit.rounds = {self.round_count}")
        if self.batch_size is not None and self.shots > self.batch_size * MAX_BATCH_COUNT:
            raise ValueError(
                f"shots = {self.shots} at batch_size = {self.batch_size} exceeds the limit of "
                f"{MAX_BATCH_COUNT:,} batches"
            )
        return self

    @model_validator(mode="after")
    def _check_decoder_options(self) -> Self:
        self.decoder_options.check_decoder(self.decoder)
        return self

    @model_validator(mode="after")
    def _check_qpu_indices(self) -> Self:
        qpu_count = self.network.qpu_count
        _check_qpu_pairs("link.override", [entry.qpus for entry in self.link.override], qpu_count)
        _check_overridden_qpus(self.qpu.override, qpu_count)
        if isinstance(self.plan.partition, tuple):
            highest_qpu = max(filter(None, self.plan.partition), default=0)
            if highest_qpu >= qpu_count:
                raise ValueError(
                    f"plan.partition = {self.plan.partition_name or '[...]'} assigns qubit "
                    f"{self.plan.partition.index(highest_qpu)} to QPU {highest_qpu}, but "
                    f"network.qpu_count = {qpu_count}"
                )
        return self
