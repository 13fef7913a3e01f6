#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "simulator/load/load_simulation.h"

namespace ferry::simulator {
namespace {

void add_options(CLI::App& app, LoadScenario& load) {
  using enum LoadScenario::Fault;
  const std::map<std::string, LoadScenario::Fault> faults = {
      {"none", kNone},
      {"lose-hottest", kLoseHottestMachine},
      {"freeze-hottest", kFreezeHottestMachine},
      {"lose-leader", kLoseLeader},
      {"break-links", kBreakLinks},
      {"cut", kCutFromAnother},
      {"cut-two", kCutTwoFromTwo},
      {"slow-link", kSlowLink},
      {"slow-disk", kSlowDisk},
      {"half-speed", kHalfSpeed}};
  app.option_defaults()->always_capture_default();
  app.add_option("rounds", load.rounds,
                 "Frames, one after another: waterfront, aerial, market, or relit for the last "
                 "with its lights moved. Join with + those that are to run at once. VIEW/4 is a "
                 "draft, a quarter as wide and as high");
  app.add_option("--pause", load.pause_seconds, "The seconds before each round");
  app.add_option("--seed", load.seed);
  app.add_option("--workers", load.workers)->check(CLI::Range(1, 4096));
  app.add_option("--workers-per-machine", load.workers_per_machine)->check(CLI::Range(1, 128));
  app.add_option("--threads", load.threads, "A worker's")->check(CLI::Range(1, 64));
  app.add_option("--memory", load.memory, "A worker's")->transform(CLI::AsSizeValue(false));
  app.add_option("--replicas", load.replica_percent, "A worker's, in percent of the geometry");
  app.add_option("--message-cost", load.message_microseconds, "In microseconds, at each end");
  PortCosts& ports = load.ports.value();
  app.add_option("--mtu", ports.mtu)->check(CLI::Range(576, 65535));
  app.add_option("--packet-cost", ports.packet_microseconds, "In microseconds, at each machine");
  app.add_option("--kilobyte-cost", ports.kilobyte_microseconds, "The same");
  app.add_option("--queue", ports.queued_packets, "The packets that may wait at a machine");
  app.add_option("--slow-port", load.slow_port, "One machine's packets take so many times as long");
  app.add_option("--harbor", load.harbor_bytes, "Really trace a harbor of this size, and its shots")
      ->transform(CLI::AsSizeValue(false));
  app.add_flag("--production", load.is_production, "Add fur, skin and smoke to that harbor");
  app.add_option("--region-scale", load.region_scale,
                 "Its regions stand for so many times their size")
      ->check(CLI::Range(1, 512));
  app.add_option("--width", load.width);
  app.add_option("--height", load.height);
  app.add_option("--spp", load.samples);
  app.add_flag("--textures,!--no-textures", load.has_textures, "Whether the model has textures");
  app.add_flag("--clamp,!--no-clamp", load.clamps, "Whether the shots keep their clamp");
  app.add_flag("--light-cache", load.has_light_caches, "Give the shots a light cache");
  app.add_option("--fault", load.fault, "What strikes the last round")
      ->transform(CLI::CheckedTransformer(faults));
  app.add_option("--at", load.fault_at, "The share of its paths that have been started by then");
  app.add_option("--lasts", load.fault_seconds, "The seconds for which a machine is half alive");
  app.add_option("--link-slowness", load.link_slowness, "How many times as slow a slow link is");
  app.add_option("--drafts", load.drafts.count, "Small frames to send after the rounds");
  app.add_option("--draft-width", load.drafts.width);
  app.add_option("--draft-height", load.drafts.height);
  app.add_option("--draft-spp", load.drafts.samples);
  app.add_option("--beside", load.drafts.beside, "A round that runs beside the drafts");
  Department& department = load.department;
  app.add_option("--artists", department.artists, "Run a department, in place of the rounds");
  app.add_option("--seconds", department.seconds, "For how long they ask for working frames");
  app.add_option("--finals", department.finals, "How many are always under way beside those");
}

void print(const std::vector<FrameReport>& reports, bool with_counters) {
  fmt::print("{:<12}{:>9}{:>7}{:>9}{:>6}{:>7}{:>7}{:>14}{:>15}\n", "VIEW", "SECONDS", "PILOT",
             "PREVIEW", "TAIL", "IDLE", "HOPS", "TRACED AGAIN", "LONGEST QUEUE");
  for (const FrameReport& frame : reports) {
    fmt::print("{:<12}{:9.2f}{:7.2f}{:9.2f}{:6.2f}{:6.0f}%{:7.2f}{:13.2f}%{:>15}\n", frame.view,
               frame.seconds, frame.pilot_seconds, frame.preview_seconds, frame.tail_seconds,
               100 * frame.idle_share, frame.hops_a_path, 100 * frame.share_traced_again,
               format_size(frame.longest_queue_bytes));
    if (frame.cache_seconds > 0) {
      fmt::print(
          "  Its light cache came after {:.2f} s. All workers had begun the frame {:.3f} s "
          "after the training's last ray.\n",
          frame.cache_seconds, frame.handover_seconds);
    }
    if (frame.was_paused) fmt::print("  It was paused.\n");
    if (!frame.in_quarantine.empty()) {
      fmt::print("  {} workers were then in quarantine. The first: {}.\n",
                 frame.in_quarantine.size(), frame.in_quarantine.begin()->second);
    }
    if (with_counters) fmt::print("  {}\n", frame.counters.ShortDebugString());
  }
}

void print_percentiles(std::vector<FrameReport> frames) {
  if (frames.empty()) return;
  std::ranges::sort(frames, {}, &FrameReport::seconds);
  const auto within = [&](size_t percent) {
    return frames[(frames.size() * percent - 1) / 100].seconds;
  };
  fmt::print(
      "Of {} working frames, half took at most {:.1f} s, 19 in 20 {:.1f} s, and all {:.1f} s.\n",
      frames.size(), within(50), within(95), within(100));
}

void print_json(const std::vector<FrameReport>& reports) {
  nlohmann::json frames;
  for (const FrameReport& frame : reports) {
    const pb::JobCounters& counters = frame.counters;
    frames.push_back({{"view", frame.view},
                      {"failure", frame.failure},
                      {"seconds", frame.seconds},
                      {"pilot_seconds", frame.pilot_seconds},
                      {"cache_seconds", frame.cache_seconds},
                      {"handover_seconds", frame.handover_seconds},
                      {"preview_seconds", frame.preview_seconds},
                      {"idle_share", frame.idle_share},
                      {"share_traced_again", frame.share_traced_again},
                      {"paths", frame.paths},
                      {"cast_steps", frame.cast_steps},
                      {"rays", counters.rays()},
                      {"reused_rays", counters.reused_rays()},
                      {"stolen_paths", counters.stolen_paths()},
                      {"hops", counters.hops()},
                      {"messages", counters.messages()},
                      {"ray_bytes", counters.ray_bytes()},
                      {"result_bytes", counters.result_bytes()},
                      {"texture_bytes", counters.texture_bytes()},
                      {"replica_bytes", counters.replica_bytes()},
                      {"timed_out_paths", counters.timed_out_paths()},
                      {"network_bytes", frame.network.bytes},
                      {"packets", frame.network.packets},
                      {"dropped_packets", frame.network.dropped_packets},
                      {"broken_links", frame.troubles.broken_links},
                      {"late_messages", frame.troubles.late_messages},
                      {"quarantines", frame.quarantines}});
  }
  fmt::print("{}\n", frames.dump(2));
}

}  // namespace
}  // namespace ferry::simulator

int main(int argc, char** argv) try {
  ferry::simulator::LoadScenario load{.workers_per_machine = 8,
                                      .ports = ferry::simulator::PortCosts{},
                                      .has_textures = true,
                                      .clamps = true};
  bool counters = false;
  bool json = false;
  bool verbose = false;
  CLI::App app("Times frames of real size on Ferry's real roles, with a model for the tracing.");
  ferry::simulator::add_options(app, load);
  app.add_flag("--counters", counters, "Print each job's counters");
  app.add_flag("--json", json, "Print JSON, with the main counters");
  app.add_flag("--verbose", verbose, "Print what every node logs, and the frame's progress");
  CLI11_PARSE(app, argc, argv);
  const auto reports = ferry::simulator::simulate_load(load, verbose);
  if (json) {
    ferry::simulator::print_json(reports);
  } else {
    ferry::simulator::print(reports, counters);
    if (load.department.artists > 0) ferry::simulator::print_percentiles(reports);
  }
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  fmt::print(stderr, "ferry_load_simulator: {}\n", error.what());
  return EXIT_FAILURE;
}
