#include "simulator/nemesis.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "simulator/toy_scene.h"

namespace ferry::simulator {
namespace {

constexpr auto kWorker = Machine::Role::kWorker;
constexpr auto kCoordinator = Machine::Role::kCoordinator;
constexpr int kSlowness = 10;
constexpr std::array kWideFaults = {Fault::kLoseRegion, Fault::kBlackout,      Fault::kPartition,
                                    Fault::kOneWayCut,  Fault::kPacketLoss,    Fault::kBusyDisks,
                                    Fault::kEtcdRewind, Fault::kRewindAndLoss, Fault::kMassLoss,
                                    Fault::kReclaim,    Fault::kChurn,         Fault::kLoseAll};
constexpr size_t kMostMachines = 100;

}  // namespace

void Nemesis::begin() {
  for (size_t fault = 0; fault < kFaultNames.size(); ++fault) {
    if (scenario_.faults[fault] && static_cast<Fault>(fault) != Fault::kFickleClient)
      faults_.push_back(static_cast<Fault>(fault));
  }
  raging_ = !faults_.empty();
  strike_again();
}

void Nemesis::strike_again() {
  if (!raging_) return;
  RandomStream random = timeline_.story_stream("strike");
  const Duration gap = random.between({}, 2 * scenario_.fault_gap);
  timeline_.after(gap, [this, random] {
    strike(random);
    strike_again();
  });
}

void Nemesis::tempt(const std::string& promise) {
  RandomStream random = timeline_.story_stream("strike after " + promise);
  if (!random.chance(0.25f)) return;
  const Duration delay = random.spread(1ms, 2s);
  timeline_.after(delay, [this, random] { strike(random); });
}

void Nemesis::aim_at_bakers() {
  if (!raging_ || !scenario_.has(Fault::kFullDisk)) return;
  random_ = timeline_.story_stream("strike at a baker");
  if (!random_.chance(0.1f)) return;
  for (Machine* worker : farm_.remaining(kWorker)) {
    const auto is_chunk = [](const auto& file) { return file.first.starts_with("chunks/"); };
    if (std::ranges::none_of(worker->disk.files(), is_chunk)) continue;
    timeline_.log("nemesis", "full-disk (the worker is {}, which is baking)", worker->name);
    last_upset_ = timeline_.now();
    ++victims_;
    return inflict(Fault::kFullDisk, *worker, farm_.leader());
  }
}

void Nemesis::heal() {
  timeline_.log("nemesis", "heals");
  raging_ = false;
  for (Machine& machine : farm_.machines()) machine.disk.clear_fuse();
  for (const auto& entry : std::exchange(undos_, {})) entry.second();
}

void Nemesis::spare_outcast() {
  if (farm_.outcast == nullptr) return;
  take_back_outcast_();
  farm_.outcast = nullptr;
  last_upset_ = timeline_.now();
  --troubles_;
}

void Nemesis::make_amends() {
  spare_outcast();
  for (Machine* machine : std::exchange(corrupted_, {})) {
    farm_.crash(*machine, Farm::Crash::kKill);
    farm_.start(*machine);
    last_upset_ = timeline_.now();
  }
}

void Nemesis::strike(const RandomStream& random) {
  if (!raging_ || faults_.empty()) return;
  random_ = random;
  const Fault fault = random_.one_of(faults_);
  const std::vector<Machine*> workers = farm_.remaining(kWorker);
  Machine& worker = *random_.one_of(workers);
  Machine& leader = farm_.leader();
  timeline_.log("nemesis", "{} (the worker is {}, and the leader {})",
                kFaultNames[static_cast<size_t>(fault)], worker.name, leader.name);
  last_upset_ = timeline_.now();
  victims_ += std::ranges::count(kWideFaults, fault) > 0 ? 2 : 1;
  inflict(fault, worker, leader);
  if (scenario_.strikes_once) faults_.clear();
  farm_.note_health();
}

void Nemesis::inflict(Fault fault, Machine& worker, Machine& leader) {
  switch (fault) {
    case Fault::kKillWorker: return crash(worker);
    case Fault::kKillLeader: return crash(leader);
    case Fault::kCrashInWrite: return crash_in_write(worker);
    case Fault::kLoseWorker: return lose_worker(worker);
    case Fault::kLoseLeader:
      if (farm_.remaining(kCoordinator).size() > 1) return farm_.lose(leader);
      return crash(leader);
    case Fault::kLoseRegion: return lose_region();
    case Fault::kMassLoss: return replace_many(false);
    case Fault::kReclaim: return replace_many(true);
    case Fault::kChurn: return churn(scenario_.workers);
    case Fault::kLoseAll: return lose_all();
    case Fault::kStoreDown:
    case Fault::kStoreSlow:
    case Fault::kStoreFull:
    case Fault::kStoreDoubt:
    case Fault::kStoreGarbling:
    case Fault::kStoreCut:
    case Fault::kStoreRot: return trouble_the_store(fault);
    case Fault::kBlackout: return black_out();
    case Fault::kPauseWorker: return pause(worker);
    case Fault::kPauseLeader: return pause(leader);
    case Fault::kPartition: return partition();
    case Fault::kOneWayCut: return cut({{some_hosts(), some_hosts()}});
    case Fault::kHermit:
      return cut({{{worker.name}, hosts_of(kWorker)}, {hosts_of(kWorker), {worker.name}}});
    case Fault::kPacketLoss:
      farm_.network.loss = random_.uniform(0.001f, 0.1f);
      return trouble_until_undone([this] { farm_.network.loss = 0; });
    case Fault::kSlowWorker:
      worker.hardware.slowness = kSlowness;
      return trouble_until_undone([&worker] { worker.hardware.slowness = 1; });
    case Fault::kClockSkew: leader.hardware.wall_clock_error = random_.between(-24h, 24h); return;
    case Fault::kEtcdOutage: return cut({{all_but({}), {MetadataCluster::kAddress}}});
    case Fault::kEtcdDoubt:
      farm_.etcd.doubt = random_.uniform(0.05f, 0.5f);
      return trouble_until_undone([this] { farm_.etcd.doubt = 0; });
    case Fault::kEtcdRewind: return rewind_etcd();
    case Fault::kRewindAndLoss: return rewind_etcd([this, &worker] { lose_at_most_one(worker); });
    case Fault::kOldDisk: return put_back_old_disk(worker);
    case Fault::kEmptyDisk: return crash(worker, [&worker] { worker.disk.replace_with({}); });
    case Fault::kFullDisk:
      worker.disk.set_full(true);
      return trouble_until_undone([&worker] { worker.disk.set_full(false); });
    case Fault::kCorruptDisk: return corrupt(worker);
    case Fault::kFailingDisk:
      worker.disk.set_failing(true);
      return trouble_until_undone([&worker] { worker.disk.set_failing(false); });
    case Fault::kHungDisk: return hang_disk(worker);
    case Fault::kSlowDisk: return slow_down({&worker}, random_.spread(100ms, 6s));
    case Fault::kBusyDisks: return slow_down(farm_.remaining(kWorker), random_.between(6s, 14s));
    case Fault::kGarblingDisk: return garble(worker);
    case Fault::kOutcast: return cast_out(worker);
    case Fault::kFickleClient: return;
  }
}

// Gives one worker a fault that outlasts the others, so the farm must work around it and cannot
// wait it out.
void Nemesis::cast_out(Machine& worker) {
  const std::vector<Machine*> workers = farm_.remaining(kWorker);
  if (farm_.outcast != nullptr || workers.size() < 2) return;
  farm_.outcast = &worker;
  ++troubles_;
  const Network::Hosts self = {worker.name};
  const std::array others = {all_but(self), hosts_of(kWorker), hosts_of(kCoordinator)};
  const uint32_t kind = random_.below(8);
  if (kind < 5) {
    std::vector<Network::Cut> cuts = {{self, random_.one_of(others)}};
    if (kind >= 2) cuts.push_back({cuts[0].to, self});
    if (kind >= 3) cuts.erase(cuts.begin());
    take_back_outcast_ = make_cuts(std::move(cuts));
    return;
  }
  timeline_.log(worker.name, "stays {}", std::array{"full", "failing", "slow"}[kind - 5]);
  worker.disk.set_full(kind == 5);
  worker.disk.set_failing(kind == 6);
  worker.hardware.slowness = kind == 7 ? kSlowness : 1;
  if (kind == 7) {
    // A simulated turn takes the same time however few rays it has, and retries make turns of one
    // or two. If turns took seconds, a frame would take hours.
    for (Machine* any : workers)
      any->hardware.compute_time = std::min<Duration>(any->hardware.compute_time, 20ms);
  }
  take_back_outcast_ = [&worker] {
    worker.disk.set_full(false);
    worker.disk.set_failing(false);
    worker.hardware.slowness = 1;
  };
}

// Now and then the disk stays hung after the other faults end, and its worker is the outcast.
void Nemesis::hang_disk(Machine& worker) {
  if (!worker.running || !worker.disk.latency.is_sound()) return;
  const uint32_t kind = random_.below(4);
  timeline_.log(worker.name, "hangs on {}",
                std::array{"writes", "reads", "every call", "one read"}[kind]);
  worker.disk.latency.hang(static_cast<DiskLatency::Hang>(kind));
  const auto thaw = [this, &worker] {
    timeline_.log(worker.name, "thaws");
    worker.disk.latency.thaw();
  };
  const bool may_stay = farm_.outcast == nullptr && farm_.remaining(kWorker).size() >= 2;
  if (!may_stay || !random_.chance(0.2f)) return trouble_until_undone(thaw);
  farm_.outcast = &worker;
  ++troubles_;
  take_back_outcast_ = thaw;
}

// This fault too may outlast the others.
void Nemesis::garble(Machine& worker) {
  if (!worker.disk.is_sound()) return;
  worker.disk.set_garbling(true);
  const auto mend = [&worker] { worker.disk.set_garbling(false); };
  const bool may_stay = scenario_.has(Fault::kOutcast) && farm_.outcast == nullptr &&
                        farm_.remaining(kWorker).size() >= 2;
  if (!may_stay || !random_.chance(0.5f)) return trouble_until_undone(mend);
  farm_.outcast = &worker;
  ++troubles_;
  take_back_outcast_ = mend;
}

void Nemesis::slow_down(const std::vector<Machine*>& workers, Duration delay) {
  const auto is_sound = [](const Machine* worker) { return worker->disk.latency.is_sound(); };
  if (!std::ranges::all_of(workers, is_sound)) return;
  for (Machine* worker : workers) worker->disk.latency.set_delay(delay);
  trouble_until_undone([workers] {
    for (Machine* worker : workers) worker->disk.latency.set_delay({});
  });
}

void Nemesis::crash(Machine& machine, Task meanwhile) {
  if (!machine.running) return;
  farm_.crash(machine, random_.chance(0.5f) ? Farm::Crash::kKill : Farm::Crash::kPowerLoss);
  last_upset_ = timeline_.now();
  if (meanwhile) meanwhile();
  undo_after(a_while(), [this, &machine] { farm_.start(machine); });
}

void Nemesis::crash_in_write(Machine& machine) {
  if (!machine.running) return;
  machine.disk.set_fuse(random_.below(6), [this, &machine] {
    sightings_.note(Sighting::kCrashInWrite);
    crash(machine);
    if (!raging_) farm_.start(machine);
  });
}

// Another worker is added if that is needed to keep two failure domains.
void Nemesis::lose_worker(Machine& machine) {
  farm_.lose(machine);
  const auto has_two_domains = [&] {
    const std::vector<Machine*> left = farm_.remaining(kWorker);
    return std::ranges::any_of(left, [&](Machine* m) { return m->domain != left[0]->domain; });
  };
  for (bool buys = random_.chance(0.3f) || scenario_.is_tight; buys || !has_two_domains();
       buys = false) {
    Machine& bought = farm_.add(kWorker);
    undo_after(a_while(), [this, &bought] { farm_.start(bought); });
  }
}

// The newcomer has another name, and an empty disk.
void Nemesis::replace(Machine& machine) {
  if (machine.gone) return;
  last_upset_ = timeline_.now();
  farm_.start(farm_.add(kWorker));
  lose_worker(machine);
  farm_.note_health();
}

// A quarter or a half of the workers go together, as spot machines do.
void Nemesis::replace_many(bool with_notice) {
  const float share = random_.chance(0.5f) ? 0.25f : 0.5f;
  for (Machine* machine : farm_.remaining(kWorker)) {
    if (!random_.chance(share) || farm_.machines().size() >= kMostMachines) continue;
    const Task end = [this, machine] { replace(*machine); };
    if (!with_notice || !machine->running) {
      end();
      continue;
    }
    timeline_.log(machine->name, "is given notice");
    machine->has_notice = true;
    machine->running->process.run([this, machine, end] {
      machine->running->worker->hand_over([this, end] { timeline_.after({}, end); });
    });
    trouble_until_undone(end);
  }
}

void Nemesis::churn(uint32_t times) {
  if (!raging_ || times == 0 || farm_.machines().size() >= kMostMachines) return;
  replace(*farm_.remaining(kWorker).front());
  timeline_.after(3s, [this, times] { churn(times - 1); });
}

// The farm is scaled to zero, and later up again.
void Nemesis::lose_all() {
  const std::vector<Machine*> workers = farm_.remaining(kWorker);
  if (farm_.machines().size() + workers.size() > kMostMachines) return;
  const Duration length = a_while();
  for (Machine* machine : workers) {
    undo_after(length + random_.spread(1ms, 8s),
               [this, &bought = farm_.add(kWorker)] { farm_.start(bought); });
    lose_worker(*machine);
  }
}

void Nemesis::trouble_the_store(Fault fault) {
  Bucket& bucket = farm_.bucket;
  const auto set_for_a_while = [this]<typename Value>(Value& setting, Value value) {
    setting = value;
    trouble_until_undone([&setting] { setting = {}; });
  };
  switch (fault) {
    case Fault::kStoreDown:
      return set_for_a_while(random_.chance(0.5f) ? bucket.is_down : bucket.hangs, true);
    case Fault::kStoreSlow: return set_for_a_while(bucket.delay, random_.spread(50ms, 8s));
    case Fault::kStoreFull: return set_for_a_while(bucket.is_full, true);
    case Fault::kStoreDoubt: return set_for_a_while(bucket.doubt, random_.uniform(0.02f, 0.5f));
    case Fault::kStoreGarbling:
      return set_for_a_while(bucket.garbling, random_.uniform(0.02f, 1.0f));
    case Fault::kStoreCut: return set_for_a_while(bucket.cut_off, some_hosts());
    default: break;
  }
  const float chance = random_.uniform(0.01f, 0.2f);
  for (const auto& entry : std::map(bucket.objects())) {
    if (random_.chance(chance)) bucket.spoil(entry.first);
  }
}

// Takes down, at the same moment, every worker that holds one region.
void Nemesis::lose_region() {
  const std::span<const ToyScene> scenes = toy_scenes();
  const auto regions = random_.one_of(scenes).index->regions();
  const std::string file = "blobs/" + random_.one_of(regions).blob.hex();
  const bool for_good = random_.chance(0.5f);
  for (Machine* machine : farm_.remaining(kWorker)) {
    if (!machine->disk.files().contains(file)) continue;
    if (for_good) {
      lose_worker(*machine);
    } else {
      crash(*machine);
    }
  }
}

void Nemesis::black_out() {
  const Duration length = a_while();
  for (Machine& machine : farm_.machines()) {
    if (!machine.running) continue;
    farm_.crash(machine, Farm::Crash::kPowerLoss);
    undo_after(length + random_.spread(1ms, 8s), [this, &machine] { farm_.start(machine); });
  }
}

void Nemesis::pause(Machine& machine) {
  if (!machine.running || machine.running->process.is_paused()) return;
  machine.running->process.pause();
  trouble_until_undone([this, &machine] {
    if (!machine.running) return;
    timeline_.log(machine.name, "wakes");
    machine.running->process.resume();
  });
}

void Nemesis::partition() {
  const Network::Hosts side = some_hosts();
  const Network::Hosts rest = all_but(side);
  cut({{side, rest}, {rest, side}});
}

Nemesis::Task Nemesis::make_cuts(std::vector<Network::Cut> cuts) {
  const uint64_t first = next_number_;
  for (Network::Cut& cut : cuts) {
    timeline_.log("nemesis", "cut {} is from {} to {}", next_number_, cut.from, cut.to);
    farm_.network.cuts[next_number_++] = std::move(cut);
  }
  return [this, first, end = next_number_] {
    timeline_.log("nemesis", "cuts {} to {} are mended", first, end - 1);
    for (uint64_t number = first; number < end; ++number) farm_.network.cuts.erase(number);
  };
}

void Nemesis::put_back_old_disk(Machine& machine) {
  undo_after(random_.spread(500ms, 30s), [this, &machine, snapshot = machine.disk.files()] {
    if (raging_) crash(machine, [&] { machine.disk.replace_with(snapshot); });
  });
}

void Nemesis::rewind_etcd(Task meanwhile) {
  undo_after(random_.spread(500ms, 30s),
             [this, meanwhile = std::move(meanwhile), snapshot = farm_.etcd.entries()] {
               if (!raging_) return;
               timeline_.log("nemesis", "puts etcd back in time");
               farm_.etcd.go_back_to(snapshot);
               if (meanwhile) meanwhile();
             });
}

// The promises do not outlast a rewind together with the loss of two workers, or of the only one.
void Nemesis::lose_at_most_one(Machine& worker) {
  if (has_lost_one_ || worker.gone || scenario_.workers < 2 || !random_.chance(0.5f)) return;
  has_lost_one_ = true;
  const auto is_blob = [](const auto& file) { return file.first.starts_with("blobs/"); };
  sightings_.note(Sighting::kLossInARewind, std::ranges::any_of(worker.disk.files(), is_blob));
  lose_worker(worker);
}

void Nemesis::corrupt(Machine& machine) {
  const auto damage = [&] { machine.disk.corrupt(random_.chance(0.3f) ? 1 : 0.15f); };
  if (random_.chance(0.5f)) return crash(machine, damage);
  damage();
  corrupted_.push_back(&machine);
}

Network::Hosts Nemesis::hosts_of(Machine::Role role) {
  Network::Hosts hosts;
  for (const Machine* machine : farm_.remaining(role)) hosts.insert(machine->name);
  return hosts;
}

// Picks hosts at random, with a bias towards the leader alone or any single machine.
Network::Hosts Nemesis::some_hosts() {
  if (random_.chance(0.25f)) return {farm_.leader().name};
  if (random_.chance(0.3f)) return {random_.one_of(farm_.machines()).name};
  Network::Hosts hosts;
  for (const Address& host : all_but({})) {
    if (random_.chance(0.5f)) hosts.insert(host);
  }
  return hosts;
}

Network::Hosts Nemesis::all_but(const Network::Hosts& hosts) {
  Network::Hosts rest = {MetadataCluster::kAddress};
  for (const Machine& machine : farm_.machines()) rest.insert(machine.name);
  std::erase_if(rest, [&](const Address& host) { return hosts.contains(host); });
  return rest;
}

Duration Nemesis::a_while() {
  return random_.spread(100ms, std::max<Duration>(50s, scenario_.storm));
}

void Nemesis::undo_after(Duration delay, Task undo) {
  const uint64_t number = next_number_++;
  farm_.note_health();
  undos_[number] = [this, undo = std::move(undo)] {
    last_upset_ = timeline_.now();
    undo();
  };
  timeline_.after(delay, [this, number] {
    if (const auto entry = undos_.extract(number)) entry.mapped()();
  });
}

void Nemesis::trouble_until_undone(Task undo) {
  ++troubles_;
  undo_after(a_while(), [this, undo = std::move(undo)] {
    --troubles_;
    undo();
  });
}

}  // namespace ferry::simulator
