#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>

#include "base/units.h"
#include "simulator/simulation.h"
#include "simulator/toy_scene.h"

namespace ferry::simulator {
namespace {

struct Options {
  uint64_t seed = 1;
  uint64_t seeds = 1;
  uint32_t jobs = 1;
  uint32_t workers = 0;
  std::string faults;
  bool verbose = false;
};

// In memory that the seeds' processes share.
struct Totals {
  std::atomic<uint64_t> events;
  std::atomic<int64_t> microseconds;
  std::array<std::atomic<uint64_t>, kSightingNames.size()> seeds_that_saw;
};

Scenario scenario_for(const Options& options, uint64_t seed) {
  Scenario scenario = Scenario::draw(seed);
  if (options.workers > 0) scenario.workers = options.workers;
  if (!options.faults.empty()) scenario.set_faults(options.faults);
  return scenario;
}

bool run_seed(const Options& options, uint64_t seed, Totals& totals) {
  const Scenario scenario = scenario_for(options, seed);
  const Outcome outcome = simulate(scenario, options.verbose);
  totals.events += outcome.events;
  totals.microseconds += outcome.length.count();
  for (size_t i = 0; i < kSightingNames.size(); ++i)
    totals.seeds_that_saw[i] += outcome.sightings.counts[i] > 0 ? 1 : 0;
  if (options.seeds == 1) fmt::print("{}\ntrace {:016x}\n", scenario.describe(), outcome.trace);
  if (!outcome.violation.empty()) fmt::print("seed {}: {}\n", seed, outcome.violation);
  return outcome.violation.empty();
}

void explain_failure(const Options& options, uint64_t seed, int status) {
  if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
  fmt::print("  replay it: ferry_simulator --verbose --seed {}{}{}\n", seed,
             options.workers > 0 ? fmt::format(" --workers {}", options.workers) : "",
             options.faults.empty() ? "" : " --faults " + options.faults);
}

// Each seed has a process of its own, so a role's failed assertion costs only that seed.
uint64_t count_failures(const Options& options, Totals& totals) {
  std::map<pid_t, uint64_t> running;
  uint64_t failures = 0;
  for (uint64_t started = 0; started < options.seeds || !running.empty();) {
    if (started < options.seeds && running.size() < options.jobs) {
      const uint64_t seed = options.seed + started++;
      const pid_t child = fork();
      if (child < 0) throw Failure("cannot start a process: {}", std::strerror(errno));
      if (child == 0) std::exit(run_seed(options, seed, totals) ? EXIT_SUCCESS : EXIT_FAILURE);
      running[child] = seed;
    } else if (int status = 0; const auto ended = running.extract(wait(&status))) {
      if (status == 0) continue;
      ++failures;
      explain_failure(options, ended.mapped(), status);
    }
  }
  return failures;
}

int run(const Options& options) {
  scenario_for(options, options.seed);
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
  app.add_option("--seed", options.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many to run");
  app.add_option("--jobs", options.jobs, "How many at once")->check(CLI::Range(1, 1024));
  app.add_option("--workers", options.workers, "In place of the seed's own number of them")
      ->check(CLI::Range(1, 4096));
  app.add_option("--faults", options.faults,
                 fmt::format("In place of the seed's own: none, or some of {}",
                             fmt::join(ferry::simulator::kFaultNames, ",")));
  app.add_flag("--verbose", options.verbose, "Print what every node logs, and every fault");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  return ferry::simulator::run(options);
} catch (const ferry::Error& error) {
  fmt::print(stderr, "ferry_simulator: {}\n", error.what());
  return error.exit_code();
}
