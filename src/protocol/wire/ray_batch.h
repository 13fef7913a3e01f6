#pragma once

#include "protocol/terms.h"
#include "store/byte_stream.h"

// The ray plane's messages. A batch (worker/flow/batch_router.h) has runs, of any jobs and kinds. A
// run is a header and the records of one attempt. Readers throw BadInput on what is malformed.
namespace ferry {

// Names an attempt, and says where its light must go. Lesser tickets are older work.
struct Ticket {
  uint32_t job = 0;  // Its number.
  // The unit's place in its home's order, which needs no clock and is kept across retries.
  uint16_t age = 0;
  WorkerNumber home = 0;
  uint16_t session = 0;  // The home's: a restart cannot repeat a ticket.
  uint32_t attempt = 0;

  uint32_t pass() const { return min<uint32_t>(age / kAgesInAPass, kLastPass); }

  friend auto operator<=>(const Ticket&, const Ticket&) = default;
};

enum class RunKind : uint8_t {
  kRays,           // RayRecords.
  kResults,        // For the home: credit, and the light that goes with it.
  kReturned,       // For the home: RayRecords that cannot go on yet, and that it is to keep.
  kLost,           // For the home: some of the attempt's rays could not be traced.
  kSomethingLost,  // For every home, with no ticket: some message was dropped, whosever it was.
  kProbe,  // Asks for a kEcho, which says how long the queue is (worker/flow/send_window.h).
  kEcho,
  kImpossible,  // As kLost, but because some ray contradicted the scene (render/impossible_ray.h).
};

struct Run {
  Ticket ticket;
  RunKind kind = RunKind::kRays;
  ByteView records;

  // The header is varints, about ten bytes in all, since many runs have only one ray.
  void write(Bytes& out) const;
  static Run read(ByteReader& reader);
};

// A path starts with one credit for every ray that it could cast, and a shadow ray holds one.
constexpr uint32_t path_credit(uint32_t bounce, uint32_t bounces) {
  return 1 + 2 * (bounces - min(bounce, bounces));
}

// A path may cross panes after its last bounce, and a retraced shadow ray does nothing else. One
// ray then replaces one, so a single credit is enough.
inline uint32_t path_credit(const PathRay& path, const Shot& shot) {
  return path.is_retraced_shadow() ? 1 : path_credit(path.bounce, shot.bounces);
}

// What some rays of one attempt gave, merged by pixel.
class ResultMerger {
 public:
  explicit ResultMerger(const Shot& shot);

  void add_credit(Pixel pixel, uint32_t credit);
  void add_light(Pixel pixel, const Contribution& light);
  void add_first_hit(Pixel pixel, const FirstHit& hit);

  // Appends the records of a kResults run, and starts afresh. False if there was nothing.
  bool take(Bytes& records);

 private:
  // `add(sums)` returns how many of the pixel's it spans.
  void add_to(Pixel pixel, auto add);
  uint16_t touch(Pixel pixel);

  PixelRect window_;
  FilmLayout layout_;
  std::vector<Sum> sums_;
  std::vector<uint32_t> credits_;
  std::vector<uint8_t> channels_;  // How many of each pixel's are in use.
  std::vector<uint16_t> touched_;
  Mattes mattes_;
};

// Adds the records of a kResults run to the sums of a tile's rows from `top` on. Unless
// `credit_due` is empty, each pixel's credit is taken from it, and must not be more than is due.
// It returns the credit of them all.
uint64_t add_results(ByteView records, uint32_t top, TileSums& sums,
                     std::span<uint32_t> credit_due = {});

}  // namespace ferry
