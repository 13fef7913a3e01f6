#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/control.pb.h"
#include "protocol/explanation.pb.h"
#include "simulator/load/department.h"
#include "simulator/load/packet_network.h"

namespace ferry::simulator {

// Frames of real size on a farm of real size, in simulated time. The roles are the real ones, and
// their compute turns, messages and loops take CPU time. The tracing and TCP are models, so a
// run shows idleness, retries and queues, and says nothing of pixels or disks.
struct LoadScenario {
  enum class Fault {
    kNone,
    kLoseHottestMachine,
    kFreezeHottestMachine,
    kLoseLeader,
    kBreakLinks,
    kDamageScene,
    // These leave the machine in the middle half alive, for `fault_seconds`.
    kCutFromAnother,
    kCutTwoFromTwo,
    kSlowLink,
    kSlowDisk,
    kHalfSpeed
  };

  uint64_t seed = 1;
  uint32_t workers = 400;
  uint32_t workers_per_machine = 2;
  uint32_t threads = 1;
  uint64_t memory = 3500 * kMegabyte;
  double replica_percent = 2;
  // At each end. It is more like 150 on virtual machines whose cores also run a tunnel.
  uint32_t message_microseconds = 40;
  // Without this, the network has no packets or windows, and drops nothing.
  std::optional<PortCosts> ports;
  double slow_port = 1;  // The packets of one machine in the middle take so many times as long.

  // If it is not zero, a harbor of this size is really traced, and the views are its shots. Hops,
  // bytes and steps are then the real kernel's, but only small frames can be afforded.
  uint64_t harbor_bytes = 0;
  bool is_production = false;  // Whether that harbor has fur, skin and smoke.
  // Each of its regions costs as much to copy as one that is so many times as big.
  uint32_t region_scale = 1;

  uint32_t width = 3840;
  uint32_t height = 2160;
  uint32_t samples = 64;
  bool has_textures = false;  // Whether the model has. A real harbor always does.
  bool clamps = false;        // Whether the shots keep their clamp.
  bool has_light_caches = false;
  // The rounds follow one another. The views of a round, such as "aerial+market", run at once.
  // A view such as "market/4" is a draft, with a quarter of the width and of the height.
  std::vector<std::string> rounds = {"waterfront", "waterfront"};
  uint32_t pause_seconds = 2;  // Before each round.

  // It strikes in the last round, when this share of the first frame's paths have been started.
  Fault fault = Fault::kNone;
  double fault_at = 0.5;
  uint32_t fault_seconds = 60;
  double link_slowness = 15;  // It leaves the default ports about 100 Mbit/s.

  // After the rounds, another artist sends small frames of the first view, one at a time.
  struct Drafts {
    uint32_t count = 0;
    uint32_t width = 960;
    uint32_t height = 540;
    uint32_t samples = 16;
    // A round of long frames that is submitted first. It is neither awaited nor reported.
    std::string beside;
  };
  Drafts drafts;

  // If it has artists, it takes the place of the rounds, and `fault_at` is a share of its time.
  // Only its working frames are reported. Those have a sixteenth of a final's paths.
  Department department;
};

struct FrameReport {
  std::string view;
  double seconds = 0;        // From the submit until the job is done.
  double pilot_seconds = 0;  // Zero if it had no pilot picture.
  double begun_seconds = 0;  // Until the first worker began the frame itself.
  double cache_seconds = 0;  // Until its light cache was made, or zero.
  // From the training's last ray to the frame's first, on the worker that began last.
  double handover_seconds = 0;
  double preview_seconds = 0;
  double tail_seconds = 0;  // From when 95% of its paths had been started.
  uint64_t paths = 0;
  double hops_a_path = 0;
  // These three are what the tracers did, whatever the roles report.
  double idle_share = 0;  // Of all the threads' time, in the frame's round.
  double share_traced_again = 0;
  uint64_t cast_steps = 0;  // See CastMeter. A model takes none.
  uint64_t longest_queue_bytes = 0;
  // These two are of the whole farm, in the frame's round.
  PacketNetwork::Counts network;
  LinkTroubles troubles;
  pb::JobCounters counters;
  bool was_paused = false;
  // These two are of the whole farm when the frame ended: how often a worker had been put in
  // quarantine, and what `status` said of those that were in it.
  uint64_t quarantines = 0;
  std::map<std::string, std::string> in_quarantine;
  std::string failure;               // Empty unless the job failed.
  pb::Explanation::Retries retries;  // As `ferry explain` is told of them.
};

// Throws a Violation if a round takes ten minutes.
std::vector<FrameReport> simulate_load(const LoadScenario& scenario, bool verbose = false);

}  // namespace ferry::simulator
