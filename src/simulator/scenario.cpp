#include "simulator/scenario.h"

#include <algorithm>

#include "base/math/math.h"
#include "base/units.h"
#include "protocol/memory_budget.h"
#include "simulator/process.h"
#include "simulator/toy_scene.h"

namespace ferry::simulator {

namespace {

Scenario draw(uint64_t seed, bool has_store) {
  Random random(hash_of(seed));
  const auto pick = [&]<typename T>(std::initializer_list<T> choices) {
    return choices.begin()[random.below(choices.size())];
  };
  Scenario scenario{
      .seed = seed,
      .workers = pick({1U, 2U, 3U, 3U, 4U, 4U, 5U, 6U, 7U, 9U, 12U, 20U}),
      .workers_per_domain = pick({1U, 1U, 2U}),
      .coordinators = pick({2U, 2U, 3U}),
      .memory = pick({kMegabyte / 2, kMegabyte / 2, 2 * kMegabyte, 8 * kMegabyte, 64 * kMegabyte,
                      512 * kMegabyte}),
      .compute_time = pick({2ms, 20ms, 60ms, 150ms}),
      .disk_time = pick({200us, 2000us, 10'000us}),
      .latency = pick({50us, 300us, 3000us}),
      .bytes_per_second = pick({2 * kMegabyte, 100 * kMegabyte, kGigabyte}),
      .max_waiting_jobs = pick({1U, 2U, 256U}),
      .artists = 1 + random.below(4),
      .orders_per_artist = 1 + random.below(3),
      .most_tiles = pick({3U, 6U, 12U}),
      .most_rows = pick({2U, 3U, 3U, 8U}),
      .generates_harbor = random.chance(0.02f),
      .storm = pick({10s, 10s, 25s, 25s, 60s, 60s, 180s}),
      .fault_gap = pick({500ms, 1500ms, 4000ms, 10'000ms}),
      .strikes_once = random.chance(0.15f),
  };
  if (scenario.generates_harbor) scenario.memory = 512 * kMegabyte;
  const float share = pick({0.1f, 0.2f, 0.4f, 1.0f});
  size_t fault = 0;
  for (; fault <= static_cast<size_t>(Fault::kFickleClient); ++fault)
    scenario.faults[fault] = random.chance(share);
  scenario.replica_percent = pick({0.0, 2.0, 10.0, 30.0});
  scenario.relays = random.chance(0.5f);
  // Later faults are drawn last, so that adding one changes no seed's farm.
  for (; fault < kFaultNames.size(); ++fault) scenario.faults[fault] = random.chance(share);
  // The promises outlast these only while the workers that have the copies are up.
  for (const Fault rare : {Fault::kEtcdRewind, Fault::kRewindAndLoss})
    scenario.faults.reset(static_cast<size_t>(rare));
  // Without a store the last ones come only by name, since they would change the scenario that
  // every seed stands for.
  for (fault = static_cast<size_t>(Fault::kMassLoss); !has_store && fault < kFaultNames.size();
       ++fault)
    scenario.faults.reset(fault);
  scenario.has_store = has_store;
  return scenario;
}

// Puts big jobs on a small, slow farm, so that they last.
void make_a_flood(Scenario& scenario) {
  scenario.has_flood = true;
  scenario.generates_harbor = false;
  scenario.workers = scenario.artists = 3;
  scenario.memory = max(scenario.memory, 8 * kMegabyte);
  scenario.compute_time = 150ms;
  scenario.max_waiting_jobs = 256;
  scenario.most_tiles = 12;
  scenario.most_rows = 8;
  scenario.storm = 25s;
}

// The grove takes four fifths of each worker's room, so any worker that is down leaves the others
// short. A farm that has shrunk for good would rightly refuse it, so a lost worker is replaced.
void make_memory_tight(Scenario& scenario) {
  scenario.is_tight = true;
  scenario.generates_harbor = scenario.bakes = false;
  scenario.workers = 4;
  scenario.workers_per_domain = 1;
  const SceneIndex& grove = *toy_grove().index;
  const uint64_t needed = bytes_when_empty(grove) + grove.geometry_bytes() / scenario.workers;
  scenario.memory = kMegabyte / 2;
  while (MemoryBudget(scenario.memory, Hardware::kMaxThreads).scene < needed * 5 / 4)
    scenario.memory += kKilobyte;
}

// One slow worker that can hold either of the two largest toy scenes, but not both.
void make_rivals(Scenario& scenario) {
  scenario.has_rivals = true;
  scenario.generates_harbor = scenario.bakes = false;
  scenario.workers = 1;
  scenario.artists = max(scenario.artists, 2U);
  scenario.compute_time = 150ms;
  scenario.max_waiting_jobs = 256;
  const SceneIndex& largest = *toy_scenes().back().index;
  scenario.memory = kMegabyte / 2;
  while (MemoryBudget(scenario.memory, Hardware::kMaxThreads).scene <
         bytes_when_empty(largest) + largest.geometry_bytes())
    scenario.memory += kKilobyte;
}

// A few workers that are quick with large shots. The faults must leave them and the scene whole.
void prepare_for_full_disks(Scenario& scenario) {
  scenario.generates_harbor = false;
  scenario.workers = clamp(scenario.workers, 2U, 4U);
  scenario.workers_per_domain = 1;
  scenario.memory = max(scenario.memory, 64 * kMegabyte);
  scenario.compute_time = 2ms;
  scenario.bytes_per_second = kGigabyte;
  scenario.max_waiting_jobs = 256;
  scenario.storm = 10s;
  scenario.set_faults("kill-leader,pause-leader,etcd-doubt");
}

void make_cramped(Scenario& scenario) {
  const Scenario drawn = scenario;
  prepare_for_full_disks(scenario);
  scenario.is_cramped = true;
  scenario.workers = clamp(drawn.workers, 4U, 6U);
  scenario.workers_per_domain = drawn.workers_per_domain;
  scenario.artists = scenario.orders_per_artist = 1;
}

}  // namespace

void Scenario::set_faults(std::string_view names) {
  faults.reset();
  while (!names.empty() && names != "none") {
    const std::string_view name = names.substr(0, names.find(','));
    const auto found = std::ranges::find(kFaultNames, name);
    if (found == kFaultNames.end()) throw BadInput("there is no fault called '{}'", name);
    faults.set(found - kFaultNames.begin());
    names.remove_prefix(min(names.size(), name.size() + 1));
  }
}

std::string Scenario::describe() const {
  std::string names;
  for (size_t fault = 0; fault < kFaultNames.size(); ++fault) {
    if (faults[fault]) names += fmt::format("{}{}", names.empty() ? "" : ",", kFaultNames[fault]);
  }
  return fmt::format(
      "{} workers of {} on a {}, {}% replicas, {} coordinators, {} artists; {:.0f} s of faults: {}",
      workers, format_size(memory), relays ? "grid" : "mesh", replica_percent, coordinators,
      artists, seconds(storm), names.empty() ? "none" : names);
}

Scenario Variation::scenario() const {
  Scenario drawn = draw(seed, store);
  if (workers > 0) drawn.workers = workers;
  if (!faults.empty()) drawn.set_faults(faults);
  if (memory > 0) {
    drawn.memory = memory;
    drawn.generates_harbor = false;
  }
  drawn.copies = copies;
  drawn.has_janitor = janitor;
  drawn.relights = relights;
  drawn.has_pilots = pilots;
  drawn.has_sequences = sequences;
  drawn.has_light_caches = caches;
  if (caches && memory == 0) drawn.memory = max(drawn.memory, 2 * kMegabyte);
  drawn.bakes = bakes;
  if (bakes) drawn.memory = max(drawn.memory, 64 * kMegabyte);
  drawn.has_wrangler = wrangler;
  if (wrangler) drawn.workers = max(drawn.workers, 3U);
  if (janitor || wrangler) drawn.storm = std::max<Duration>(drawn.storm, 60s);
  if (flood) make_a_flood(drawn);
  if (tight) make_memory_tight(drawn);
  drawn.has_hoarder = hoarder;
  if (hoarder) prepare_for_full_disks(drawn);
  if (cramped) make_cramped(drawn);
  if (rivals) make_rivals(drawn);
  return drawn;
}

std::string Variation::replay_command() const {
  return fmt::format(
      "ferry_simulator --verbose --seed {}{}{}{}{}{}{}{}{}{}{}{}{}{}{}{}{}{}", seed,
      janitor ? " --janitor" : "", wrangler ? " --wrangler" : "", bakes ? " --bakes" : "",
      flood ? " --flood" : "", tight ? " --tight" : "", hoarder ? " --hoarder" : "",
      rivals ? " --rivals" : "", relights ? " --relights" : "", store ? " --store" : "",
      cramped ? " --cramped" : "", pilots ? " --pilots" : "", caches ? " --caches" : "",
      sequences ? " --sequences" : "", workers > 0 ? fmt::format(" --workers {}", workers) : "",
      faults.empty() ? "" : " --faults " + faults,
      copies != 2 ? fmt::format(" --copies {}", copies) : "",
      memory > 0 ? fmt::format(" --memory {}", memory) : "");
}

}  // namespace ferry::simulator
