#include "simulator/restores/saboteur.h"

#include "protocol/stored/store_keys.h"

namespace ferry::simulator {
namespace {

using Fate = Site::Fate;
using Role = Machine::Role;

constexpr std::string_view kRecords = "/ferry/data/";

std::string_view first_part(std::string_view path) { return path.substr(0, path.find('/')); }

std::string_view kind_of_object(std::string_view key) {
  if (key.starts_with(StoreKeys::kBackups) || key.starts_with(StoreKeys::kTombstones))
    return first_part(key);
  return first_part(key.substr(StoreKeys(0).marker().rfind('/') + 1));
}

bool is_a_probe(std::string_view key) {
  return key.ends_with("/probe") || key.ends_with("/witness");
}

}  // namespace

Saboteur::Saboteur(Timeline& timeline, Site& site, std::set<std::string>& deletions)
    : timeline_(timeline),
      site_(site),
      deletions_(deletions),
      violence_(random_.uniform(0, 0.6f)),
      flakiness_(random_.uniform(-0.2f, 0.3f)),
      hoards_late_calls_(random_.chance(0.3f)) {
  site.gate = std::bind_front(&Saboteur::judge, this);
  site.farm.etcd.on_write = [this](std::string_view key, bool is_erased) {
    if (!is_active_ || !key.starts_with(kRecords)) return;
    const std::string_view kind = first_part(key.substr(kRecords.size()));
    take_step(site_.farm.leader(), fmt::format("{} {}", is_erased ? "erase" : "write", kind));
  };
  strike();
  if (!hoards_late_calls_) land_some_late_calls();
}

void Saboteur::rest() {
  is_active_ = false;
  site_.farm.etcd.doubt = 0;
}

void Saboteur::switch_off() {
  is_off_ = true;
  for (const Role role : {Role::kCoordinator, Role::kWorker}) site_.stop(role);
}

void Saboteur::switch_on() {
  is_off_ = false;
  for (const Role role : {Role::kCoordinator, Role::kWorker}) site_.start(role);
}

Fate Saboteur::judge(const Machine& machine, std::string_view verb, const std::string& key) {
  if (cut_off.contains(machine.role)) return Fate::kFails;
  const Fate fate = is_active_ ? draw_fate(machine, verb, key) : Fate::kPasses;
  if (verb == "remove" && fate != Fate::kFails) deletions_.insert(key);
  if (verb == "remove" || (verb == "put" && !is_a_probe(key))) {
    constexpr std::array kFates = {"passes", "fails", "is delayed"};
    timeline_.log(machine.name, "{} {} {}", verb, key, kFates.at(static_cast<size_t>(fate)));
  }
  return fate;
}

Fate Saboteur::draw_fate(const Machine& machine, std::string_view verb, const std::string& key) {
  const Step& step = take_step(machine, fmt::format("{} {}", verb, kind_of_object(key)));
  if (timeline_.now() < outage_.end && verb.starts_with(outage_.verb)) return outage_.fate;
  const bool is_a_change = verb == "remove" || (verb == "put" && !is_a_probe(key));
  if (is_a_change && step.is_weak &&
      random_.chance(key.starts_with(StoreKeys::kBackups) ? 0.7f : 0.3f))
    return Fate::kIsDelayed;
  if (!random_.chance(flakiness_ / step.count)) return Fate::kPasses;
  const Fate fate = random_.chance(0.7f) ? Fate::kIsDelayed : Fate::kFails;
  // A store that fails once tends to go on failing.
  if (random_.chance(0.3f)) outage_ = {verb, fate, timeline_.now() + random_.spread(2s, 20s)};
  return fate;
}

const Saboteur::Step& Saboteur::take_step(const Machine& machine, const std::string& kind) {
  Step& step = steps_[kind];
  if (++step.count == 1) step.is_weak = random_.chance(0.3f);
  if (machine.role == Role::kCoordinator) burn_fuse(machine, violence_ / step.count);
  return step;
}

// The fuse reaches the common steps that follow a rare one.
void Saboteur::burn_fuse(const Machine& leader, float chance) {
  if (!fuse_ && random_.chance(chance)) fuse_ = random_.chance(0.6f) ? 0 : random_.below(5);
  if (!fuse_ || (*fuse_)-- > 0) return;
  fuse_.reset();
  Machine& victim = *std::ranges::find(site_.farm.machines(), leader.name, &Machine::name);
  timeline_.after({}, [this, &victim] {
    if (!victim.running || victim.running->process.is_paused()) return;
    if (random_.chance(0.8f)) return kill(victim);
    timeline_.log(victim.name, "is paused");
    Process& process = victim.running->process;
    process.pause();
    timeline_.after(random_.spread(1s, kLongestFault),
                    victim.running->lifetime.guard([&process] { process.resume(); }));
  });
}

void Saboteur::kill(Machine& machine) {
  site_.farm.crash(machine, Farm::Crash::kKill);
  timeline_.after(random_.spread(100ms, 4s), [this, &machine] {
    if (!is_off_) site_.farm.start(machine);
  });
}

void Saboteur::strike() {
  timeline_.after(strikes_.spread(5s, 60s), [this] { strike(); });
  if (!is_active_) return;
  site_.farm.etcd.doubt = strikes_.chance(0.1f) ? 0.05f : 0;
  if (strikes_.chance(0.2f)) {
    const float share = strikes_.chance(0.5f) ? 1 : 0.3f;
    for (Machine* worker : site_.farm.remaining(Role::kWorker)) {
      if (!strikes_.chance(share)) continue;
      kill(*worker);
      worker->disk.replace_with({});
    }
  } else if (strikes_.chance(0.4f)) {
    outage_ = {"remove", Fate::kIsDelayed, timeline_.now() + strikes_.spread(20s, 160s)};
  } else if (strikes_.chance(0.5f)) {
    static constexpr std::array<std::string_view, 4> kVerbs = {"", "put", "get", "list"};
    outage_ = {strikes_.one_of(kVerbs), strikes_.chance(0.5f) ? Fate::kFails : Fate::kIsDelayed,
               timeline_.now() + strikes_.spread(1s, kLongestFault)};
  }
}

void Saboteur::land_some_late_calls() {
  timeline_.after(random_.spread(1s, 20s), [this] { land_some_late_calls(); });
  std::erase_if(site_.delayed, [this](const std::function<void()>& land) {
    const bool lands = random_.chance(0.1f);
    if (lands) land();
    return lands;
  });
}

}  // namespace ferry::simulator
