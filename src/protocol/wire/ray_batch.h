#pragma once

#include "protocol/terms.h"
#include "render/film/split_samples.h"
#include "render/path/credit.h"
#include "store/byte_stream.h"

// The messages that carry rays and results. A batch (worker/flow/batch_router.h) has runs of any
// jobs and kinds. A run is a header and the records of one attempt. Readers throw BadInput on
// malformed bytes. Credit is counted in parts here.
namespace ferry {

// Names an attempt, and says which home its light must go to. A lesser ticket is older work.
struct Ticket {
  uint32_t job = 0;  // The job's number.
  // The priority of its rays in every inbox (schedule.h). It needs no clock, and survives retries.
  uint16_t age = 0;
  WorkerNumber home = 0;
  uint16_t session = 0;  // The home's session, so that a restart cannot repeat a ticket.
  uint32_t attempt = 0;

  uint32_t pass() const { return min<uint32_t>(age / kAgesInAPass, kLastPass); }

  friend auto operator<=>(const Ticket&, const Ticket&) = default;
};

enum class RunKind : uint8_t {
  kRays,           // RayRecords.
  kResults,        // For the home: credit, and the light that goes with it.
  kReturned,       // For the home: RayRecords that met congestion, which it is to defer.
  kLost,           // For the home: some of the attempt's rays could not be traced.
  kSomethingLost,  // For every home, with no ticket: a message was dropped, and may have had rays.
  kProbe,  // Asks for a kEcho, which says how long the queue is (worker/flow/send_window.h).
  kEcho,
  // As kLost, but because some ray contradicted the scene (render/path/impossible_ray.h), or was
  // unfit (render/path/unfit_ray.h). The records are then the text of the refusal.
  kImpossible,
};

struct Run {
  Ticket ticket;
  RunKind kind = RunKind::kRays;
  ByteView records;

  // The header is varints, about ten bytes in all, since many runs have only one ray.
  void write(Bytes& out) const;
  static Run read(ByteReader& reader);
};

// Merges the results of some rays of one attempt by pixel, into the records of a kResults run.
// The indirect light of a shot with a clamp is first merged by sample. A whole sample is then
// clamped here, and one that is split over turns goes home by itself.
class ResultMerger {
 public:
  explicit ResultMerger(const Shot& shot);

  void add_credit(Pixel pixel, uint32_t credit);
  void add_light(Pixel pixel, const Contribution& light);
  void add_first_hit(Pixel pixel, const FirstHit& hit);
  // Says that some of the sample's indirect light may be found in another turn.
  void note_split(RayKey key) { split_.push_back(sample_in_tile(key.pixel, key.sample)); }

  // Appends the records, and starts afresh. Returns false if there were none.
  bool take(Bytes& records);
  size_t memory() const {
    return allocated_bytes(sums_, first_sums_, credits_, channels_, touched_, clamped_, samples_,
                           split_, split_records_);
  }

 private:
  struct ClampedLight {
    uint32_t sample_in_tile;
    Pixel pixel;
    Contribution light;
    uint32_t previous = 0;  // Of the same sample, counted from one.
  };
  struct ClampedSample {
    uint32_t last = 0;  // Of its lights, likewise.
    bool is_split = false;
  };

  // `add(sums)` adds to the pixel's sums, and returns how many channels it spans.
  void add_to(Pixel pixel, auto add);
  uint16_t place_of(Pixel pixel) const;
  uint16_t touch(Pixel pixel);
  uint32_t sample_in_tile(Pixel pixel, uint32_t sample) const {
    return uint32_t{place_of(pixel)} << 16 | sample;
  }
  ClampedSample& find_sample(uint32_t sample_in_tile);
  void merge_samples();

  PixelRect window_;
  FilmLayout layout_;
  IndirectClamp clamp_;
  // Only the pixels that have results have sums, so they take no more room than a piece's.
  std::vector<Sum> sums_;
  uint32_t sums_in_use_ = 0;
  std::vector<uint32_t> first_sums_;  // Where those of each such pixel are.
  std::vector<uint32_t> credits_;
  std::vector<uint8_t> channels_;  // How many of each pixel's channels are in use.
  std::vector<uint16_t> touched_;
  std::vector<ClampedLight> clamped_;
  std::vector<ClampedSample> samples_;  // A hash table of those lights.
  std::vector<uint32_t> split_;
  Bytes split_records_;
  FilmParts parts_;
};

// Adds the records of a kResults run to the sums of a tile's rows from `top` on, and returns their
// total credit. Unless `credit_due` is empty, each pixel's credit is subtracted from it, and must
// not exceed it. If the shot has a clamp, split samples wait in `samples` until their pixel has all
// its credit.
uint64_t add_results(ByteView records, uint32_t top, TileSums& sums,
                     std::span<uint32_t> credit_due = {}, SplitSamples* samples = nullptr);

}  // namespace ferry
