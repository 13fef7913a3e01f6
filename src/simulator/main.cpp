#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>

#include "base/units.h"
#include "simulator/restores/restores.h"
#include "simulator/simulation.h"
#include "simulator/toy_scene.h"

namespace ferry::simulator {
namespace {

struct Options {
  Variation first;
  uint64_t seeds = 1;
  uint32_t jobs = 1;
  // This shows how a seed came to fail, and is off because it prints every node's log. Turn it on
  // to replay one seed.
  bool verbose = false;
  // This runs another simulation, for changes to backups, restores and the store's collection
  // (journal/simulating-restores.md).
  bool restores = false;
};

// These totals are in memory that the seeds' processes share.
struct Totals {
  std::atomic<uint64_t> events;
  std::atomic<int64_t> microseconds;
  std::array<std::atomic<uint64_t>, kSightingNames.size()> seeds_that_saw;
};

bool run_seed(const Variation& variation, const Options& options, Totals& totals) {
  const Scenario scenario = variation.scenario();
  const Outcome outcome = options.restores
                              ? simulate_restores(variation.seed, options.verbose, variation.caches)
                              : simulate(scenario, options.verbose);
  totals.events += outcome.events;
  totals.microseconds += outcome.length.count();
  for (size_t i = 0; i < kSightingNames.size(); ++i)
    totals.seeds_that_saw[i] += outcome.sightings.counts[i] > 0 ? 1 : 0;
  if (options.seeds == 1 && !options.restores)
    fmt::print("{}\ntrace {:016x}\n", scenario.describe(), outcome.trace);
  if (!outcome.violation.empty()) fmt::print("seed {}: {}\n", scenario.seed, outcome.violation);
  return outcome.violation.empty();
}

void explain_failure(const Variation& variation, const Options& options, int status) {
  if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", variation.seed, strsignal(WTERMSIG(status)));
  fmt::print("  replay it: {}{}\n", variation.replay_command(),
             options.restores ? " --restores" : "");
}

// Each seed has a process of its own, so a role's failed assertion costs only that seed.
uint64_t count_failures(const Options& options, Totals& totals) {
  std::map<pid_t, Variation> running;
  uint64_t failures = 0;
  for (uint64_t started = 0; started < options.seeds || !running.empty();) {
    if (started < options.seeds && running.size() < options.jobs) {
      Variation variation = options.first;
      variation.seed += started++;
      const pid_t child = fork();
      if (child < 0) throw Failure("cannot start a process: {}", std::strerror(errno));
      if (child == 0) std::exit(run_seed(variation, options, totals) ? EXIT_SUCCESS : EXIT_FAILURE);
      running[child] = variation;
    } else if (int status = 0; const auto ended = running.extract(wait(&status))) {
      if (status == 0) continue;
      ++failures;
      explain_failure(ended.mapped(), options, status);
    }
  }
  return failures;
}

int run(const Options& options) {
  // This runs once before forking, to refuse bad options and to bake the scenes.
  options.first.scenario();
  toy_scenes();
  void* shared =
      mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) throw Failure("cannot map memory: {}", std::strerror(errno));
  Totals& totals = *new (shared) Totals{};

  const uint64_t failures = count_failures(options, totals);
  for (size_t i = 0; i < kSightingNames.size() && options.seeds > 1; ++i)
    fmt::print("{:8} saw {}\n", totals.seeds_that_saw[i].load(), kSightingNames[i]);
  fmt::print("{} of {} seeds failed, in {} events and {} of simulated time\n", failures,
             options.seeds, format_count(static_cast<double>(totals.events)),
             format_duration(seconds(Duration(totals.microseconds))));
  return failures == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace ferry::simulator

int main(int argc, char** argv) try {
  ferry::simulator::Options options;
  CLI::App app("Runs Ferry's real roles in a seeded world of faults, and checks the promises.");
  app.add_option("--seed", options.first.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many to run");
  app.add_option("--jobs", options.jobs, "How many at once")->check(CLI::Range(1, 1024));
  app.add_option("--workers", options.first.workers, "In place of the seed's own number of them")
      ->check(CLI::Range(1, 4096));
  app.add_option("--faults", options.first.faults,
                 fmt::format("In place of the seed's own: none, or some of {}",
                             fmt::join(ferry::simulator::kFaultNames, ",")));
  app.add_option("--memory", options.first.memory, "A worker's, in place of the seed's own")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(ferry::kMegabyte / 2, ferry::kGigabyte));
  app.add_flag("--wrangler", options.first.wrangler,
               "Keep changing and superseding jobs, and adding, draining and forgetting workers");
  app.add_flag("--janitor", options.first.janitor,
               "Keep removing scenes and images while the artists work");
  app.add_flag("--flood", options.first.flood,
               "Have one artist flood the farm, and check the shares");
  app.add_flag("--tight", options.first.tight,
               "Use a scene of instances that nearly fills the memory of the farm");
  app.add_option("--copies", options.first.copies, "How many the farm keeps of everything")
      ->check(CLI::Range(2, 3));
  app.add_flag("--rivals", options.first.rivals,
               "Have artists start together on two scenes that do not fit in memory together");
  app.add_flag("--pilots", options.first.pilots, "Begin every frame with a pilot picture");
  app.add_flag("--sequences", options.first.sequences, "Also have the farm write a sequence");
  app.add_flag("--caches", options.first.caches, "Give every frame a light cache");
  app.add_flag("--relights", options.first.relights, "Also order each frame under other lights");
  app.add_flag("--hoarder", options.first.hoarder,
               "In the end, fill small disks with shots, and see the farm empty itself");
  app.add_flag("--cramped", options.first.cramped,
               "In the end, queue large frames on small disks while the farm shrinks");
  app.add_flag("--store", options.first.store,
               "Give the farm a store, and add its faults, mass loss and churn");
  app.add_flag("--bakes", options.first.bakes, "Have some of the scenes baked on the farm");
  app.add_flag(
      "--restores", options.restores,
      "Instead, back farms up and restore them. Only the seed and --caches shape this world");
  app.add_flag("--verbose", options.verbose, "Print what every node logs, and every fault");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  return ferry::simulator::run(options);
} catch (const ferry::Error& error) {
  fmt::print(stderr, "ferry_simulator: {}\n", error.what());
  return error.exit_code();
}
