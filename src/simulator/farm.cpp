#include "simulator/farm.h"

#include <algorithm>
#include <cmath>
#include "harbor/plan/harbor_plan.h"

#include "base/math/math.h"
#include "simulator/hoarder.h"
#include "simulator/janitor.h"
#include "simulator/leader_inspector.h"
#include "simulator/outputs.h"

namespace ferry::simulator {
namespace {

constexpr uint64_t kKernel = 1;
// A leader may shun a worker for this long after its trouble has ended.
constexpr Duration kSuspicion = 30s;
// The promised 30 s, by a clock that runs a tenth fast. With a store it is a tenth of that.
constexpr Duration kLoneWorkerPatience = 27s;

}  // namespace

Farm::Farm(Timeline& timeline, const Scenario& scenario, Sightings& sightings)
    : bucket(timeline),
      moved_bucket(timeline),
      timeline_(timeline),
      scenario_(scenario),
      sightings_(sightings),
      ledger_(timeline) {
  if (scenario.has_store) store_location = "bucket";
  if (scenario.has_sequences) outputs = std::make_shared<OutputFolder>();
  network.latency = scenario.latency;
  network.bytes_per_second = scenario.bytes_per_second;
  etcd.latency = 2 * scenario.latency + scenario.disk_time;
  for (uint32_t i = 0; i < scenario.coordinators; ++i) add(Machine::Role::kCoordinator);
  for (uint32_t i = 0; i < scenario.workers; ++i) add(Machine::Role::kWorker);
  RandomStream starts = timeline.timing_stream("first starts");
  for (Machine& machine : machines_)
    timeline.after(starts.between(0s, 1s), [this, &machine] { start(machine); });
}

Machine& Farm::add(Machine::Role role) {
  const auto number = static_cast<uint32_t>(machines_.size());
  const bool works = role == Machine::Role::kWorker;
  const uint32_t index = works ? workers_++ : number;
  const uint32_t per_domain = scenario_.workers > 2 ? scenario_.workers_per_domain : 1;
  const int most_drift = scenario_.has(Fault::kClockSkew) ? 100 : 1;
  machines_.push_back(
      {role,
       fmt::format("{}{}", works ? "worker" : "coord", index),
       fmt::format("rack{}", index / per_domain),
       static_cast<int>(hardware_.below(2 * most_drift + 1)) - most_drift,
       {1 + hardware_.below(Hardware::kMaxThreads), scenario_.compute_time, scenario_.disk_time},
       {timeline_, ledger_, number}});
  machines_.back().memory = scenario_.memory;
  return machines_.back();
}

void Farm::start(Machine& machine) {
  if (machine.running || machine.gone) return;
  timeline_.log(machine.name, "starts");
  ++machine.starts;
  network.powered_off.erase(machine.name);
  machine.running = std::make_unique<Machine::Running>(
      timeline_, network, etcd, machine,
      [this, &machine](const std::string& line) { hear(machine, line); });
  Machine::Running& node = *machine.running;
  const OpenStore open_store =
      [this, &machine, &node](const std::string& location) -> std::unique_ptr<ObjectStore> {
    if (connect_to_store) return connect_to_store(machine);
    return std::make_unique<SimulatedObjectStore>(
        timeline_, location == "moved" ? moved_bucket : bucket, node.process, machine.name);
  };
  if (machine.role == Machine::Role::kCoordinator) {
    node.gateway_transport.emplace(timeline_, network, node.process, machine.name + ":gateway");
    Gateway& gateway = node.gateway.emplace(node.process, *node.gateway_transport, open_store);
    CoordinatorOptions options{
        .name = machine.name,
        .url = machine.name,
        .kernel = kKernel,
        .limits = {.unfinished_jobs = scenario_.max_waiting_jobs,
                   .keep_images =
                       scenario_.has_hoarder || scenario_.is_cramped ? Hoarder::kKeepImages : 1h},
        .replicas = {scenario_.replica_percent / 100},
        .keep_unused = scenario_.has_janitor ? Janitor::kKeepUnused : 24h,
        .address = machine.name,
        .on_leader = [&gateway](const Address& at) { gateway.set_leader(at); },
        .copies = scenario_.copies,
        .store = store_location,
        .open_store = open_store};
    if (scenario_.has_pilots) {
      options.pilot_width = 2 * kTileSide + 8;
      options.pilots_small_frames = true;
    }
    if (outputs) {
      options.outputs_location = "outputs";
      options.outputs = std::make_shared<SimulatedOutputs>(*outputs, node);
    }
    configure(options);
    node.coordinator.emplace(std::move(options), node.process, node.transport, node.metadata);
    // Some invariants hold only among workers that keep to the protocol.
    if (!hears_lies) inspect_leader(node.process, *node.coordinator);
    return;
  }
  WorkerOptions options{machine.name,   machine.domain,           {},
                        machine.memory, machine.hardware.threads, kKernel};
  options.generator = harbor_generator();
  for (uint32_t i = 0; i < scenario_.coordinators; ++i)
    options.coordinators.push_back(machines_[i].name);
  options.on_refused = [this, &machine](const std::string& why) {
    if (!hears_lies) throw Violation("{} was turned away: {}", machine.name, why);
  };
  options.on_new_identity = [this, &machine, &node](const std::string& why) {
    timeline_.log(machine.name, "starts afresh: {}", why);
    sightings_.note(Sighting::kNewIdentity);
    timeline_.after({}, node.lifetime.guard([this, &machine] {
      crash(machine, Crash::kKill);
      start(machine);
    }));
  };
  if (scenario_.relays)
    options.grid_columns = static_cast<uint32_t>(std::ceil(std::sqrt(scenario_.workers)));
  options.machine_of = [this](const Address& address) {
    const auto named = std::ranges::find(machines_, address, &Machine::name);
    return named != machines_.end() ? named->domain : address;
  };
  options.make_tracer = machine.make_tracer;
  options.open_store = open_store;
  configure_worker(options);
  node.worker.emplace(std::move(options), node.process, node.transport, machine.disk);
}

void Farm::crash(Machine& machine, Crash crash) {
  if (!machine.running) return;
  timeline_.log(machine.name, "{}", crash == Crash::kKill ? "is killed" : "loses power");
  if (crash == Crash::kPowerLoss) {
    network.powered_off.insert(machine.name);
    machine.disk.lose_power();
  }
  machine.disk.latency.forget_tasks();
  machine.running.reset();
  machine.disk.clear_fuse();
}

void Farm::lose(Machine& machine) {
  crash(machine, Crash::kPowerLoss);
  timeline_.log(machine.name, "is gone for good");
  machine.disk.replace_with({});
  machine.gone = true;
}

std::vector<Machine*> Farm::remaining(Machine::Role role) {
  std::vector<Machine*> found;
  for (Machine& machine : machines_) {
    if (machine.role == role && !machine.gone) found.push_back(&machine);
  }
  return found;
}

bool Farm::is_down_to_one() {
  std::set<std::string_view> domains;
  for (const Machine* worker : remaining(Machine::Role::kWorker)) {
    if (worker != outcast) domains.insert(worker->domain);
  }
  return outcast != nullptr && domains.size() == 1;
}

Machine& Farm::leader() {
  const auto found = std::ranges::find(machines_, etcd.last_writer(), &Machine::name);
  return found != machines_.end() ? *found : machines_.front();
}

bool Farm::is_ailing(const Machine& machine) const {
  // A rack counts as one machine, whose workers share the verdict on a cut.
  const auto is_cut = [&](const auto& entry) {
    return std::ranges::any_of(machines_, [&](const Machine& mate) {
      return mate.role == machine.role && mate.domain == machine.domain &&
             (entry.second.from.contains(mate.name) || entry.second.to.contains(mate.name));
    });
  };
  return !machine.running || machine.running->process.is_paused() || !machine.disk.is_sound() ||
         machine.has_notice || network.loss > 0 || etcd.doubt > 0 ||
         std::ranges::any_of(network.cuts, is_cut);
}

void Farm::note_health() {
  const Time now = timeline_.now();
  Ledger::Disks sound;
  for (uint32_t disk = 0; disk < machines_.size(); ++disk) {
    Machine& machine = machines_[disk];
    if (is_ailing(machine)) machine.suspect_until = now + kSuspicion;
    if (machine.role == Machine::Role::kWorker && now >= machine.suspect_until) sound.insert(disk);
  }
  if (!are_enough(sound)) last_cramped_ = now + 1s;
  if (sound.size() >= 2) last_in_company_ = now;
  if (sound.size() < 2 &&
      (scenario_.workers <= 2 ||
       now - last_in_company_ >= kLoneWorkerPatience / (scenario_.has_store ? 10 : 1)))
    last_alone_ = now + 1s;
}

bool Farm::are_enough(const Ledger::Disks& disks) const {
  if (scenario_.workers == 1) return !disks.empty();
  return std::ranges::any_of(disks, [&](uint32_t disk) {
    return machines_[disk].domain != machines_[*disks.begin()].domain;
  });
}

bool Farm::was_made_safe(Ledger::Item item) const {
  if (bucket.has_but_for_faults(item)) return true;
  const Ledger::Disks disks = ledger_.holders_but_for_faults(item);
  return are_enough(disks) || (disks.size() > 1 && ledger_.first_synced(item) <= last_cramped_);
}

bool Farm::is_safe_without(uint32_t disk, Ledger::Item item) const {
  if (bucket.has_but_for_faults(item)) return true;
  Ledger::Disks disks = ledger_.holders_but_for_faults(item);
  std::erase_if(disks,
                [&](uint32_t other) { return other == disk || machines_[other].is_retired; });
  return are_enough(disks) || (disks.size() > 1 && ledger_.first_synced(item) <= last_cramped_);
}

bool Farm::was_made_alone(Ledger::Item item) const {
  return ledger_.holders_but_for_faults(item).size() == 1 &&
         ledger_.first_synced(item) <= last_alone_;
}

bool Farm::is_safe(Ledger::Item item) const {
  return bucket.has_but_for_faults(item) || are_enough(ledger_.holders(item));
}

bool Farm::has_suffered(const BlobId& blob, Time since) const {
  if (ledger_.last_robbery(Ledger::blob(blob)) >= since) return true;
  return std::ranges::any_of(machines_, [name = "blobs/" + blob.hex()](const Machine& machine) {
    const auto file = machine.disk.files().find(name);
    return file != machine.disk.files().end() && file->second.items.empty();
  });
}

std::vector<std::string> Farm::holders(Ledger::Item item) const {
  std::vector<std::string> names;
  for (const uint32_t disk : ledger_.holders(item)) names.push_back(machines_[disk].name);
  return names;
}

bool Farm::is_recoverable(Ledger::Item item) const {
  if (bucket.has(item)) return true;
  const auto can_be_read = [&](const Machine& worker) {
    const auto is_cut_off = [&](const Machine& other) {
      return other.role == Machine::Role::kCoordinator &&
             !(network.is_open(worker.name, other.name) &&
               network.is_open(other.name, worker.name));
    };
    return !worker.disk.is_failing() && worker.disk.latency.is_sound() &&
           std::ranges::none_of(machines_, is_cut_off);
  };
  return std::ranges::any_of(ledger_.holders(item), [&](uint32_t disk) {
    return &machines_[disk] != outcast || can_be_read(*outcast);
  });
}

bool Farm::is_at_hand(Ledger::Item item) const {
  if (bucket.has(item)) return true;
  return std::ranges::any_of(ledger_.holders(item),
                             [&](uint32_t disk) { return machines_[disk].running != nullptr; });
}

bool Farm::seems_at_hand(const BlobId& blob) const {
  if (is_at_hand(Ledger::blob(blob))) return true;
  const std::string file = "blobs/" + blob.hex();
  return std::ranges::any_of(machines_, [&](const Machine& machine) {
    return machine.running && machine.disk.files().contains(file);
  });
}

void Farm::hear(const Machine& machine, const std::string& line) {
  const auto says = [&](std::string_view words) { return line.find(words) != std::string::npos; };
  timeline_.log(machine.name, "{}", line);
  sightings_.note(Sighting::kQuarantine, says("is put in quarantine"));
  sightings_.note(Sighting::kSceneGone, says("leaves the farm"));
  sightings_.note(Sighting::kCollection, says("unused copies of blobs"));
  sightings_.note(Sighting::kShelving, says("is left to the store"));
  sightings_.note(Sighting::kDealing, says("is dealt to"));
  sightings_.note(Sighting::kStoreCollection, says("images from the store"));
  sightings_.note(Sighting::kMove, says("that have too few"));
  sightings_.note(Sighting::kAssignedReplica, says("assigned replicas take"));
  sightings_.note(Sighting::kPageReferral, says("want its textures"));
  sightings_.note(Sighting::kDeadline, says("heard nothing"));
  sightings_.note(Sighting::kDamageFound,
                  (says("damaged") || says("checksum")) && !says("a message"));
  if (says(kInternalError)) throw Violation("{} says: {}", machine.name, line);
  if (hears_lies) return;
  // Checksums keep damage from getting this far, so only a role's own bug can.
  if (says("makes no sense") || says("abandoning an attempt") || says("the rest of a batch"))
    throw Violation("{} says: {}", machine.name, line);
}

}  // namespace ferry::simulator
