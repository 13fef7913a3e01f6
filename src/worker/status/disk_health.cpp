#include "worker/status/disk_health.h"

#include <algorithm>

#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr uint64_t kLeastFreeBytes = 8 * kMegabyte;
constexpr Duration kWriteFailureMemory = 8s;
constexpr Duration kWaitMemory = 5s;
constexpr Duration kProbePeriod = 4s;
constexpr size_t kProbeBytes = 4 * kKilobyte;
constexpr size_t kMostTrialWrites = 16;  // At once.

struct Measurement {
  Disk::Space space;
  bool probe_failed;
};

// Each probe writes other bytes, so that a disk which drops its writes fails too.
void probe(Disk& disk, uint64_t seed) {
  Bytes content;
  while (content.size() < kProbeBytes) put(content, hash_of(seed, content.size()));
  disk.write_at("trial/draft", 0, content);
  disk.commit("trial/draft", "trial/synced");
  disk.verify("trial/synced", 0, content);
}

uint64_t count_temporary_bytes(const Disk& disk) {
  uint64_t bytes = 0;
  for (const char* folder : {"incoming", "chunks", "folds"}) {
    for (const Disk::Entry& entry : disk.list(folder)) bytes += entry.bytes;
  }
  return bytes;
}

}  // namespace

DiskHealth::DiskHealth(const WorkerContext& context, Disk& disk, TileStore& tiles)
    : context_(context),
      disk_(disk),
      tiles_(tiles),
      space_(disk.space()),
      measured_at_(context.runtime.now()),
      stored_when_measured_(context.blobs.bytes() + tiles.bytes()),
      next_probe_(context.runtime.now() + kProbePeriod),
      waits_(kWaitMemory / kWaitSamplePeriod) {
  lifetime_.every(context.runtime, 1s, [this] {
    spread_distrust();
    measure();
  });
  lifetime_.every(context.runtime, kWaitSamplePeriod, [this] { sample_wait(); });
}

void DiskHealth::describe(pb::Heartbeat& heartbeat) {
  if (context_.runtime.now() - sampled_at_ >= kWaitMemory) sample_wait();
  const uint64_t failures = context_.blobs.write_failures() + tiles_.write_failures();
  if (failures != write_failures_) last_write_failure_ = context_.runtime.now();
  write_failures_ = failures;
  // Subtract what was stored since the last measurement, which may be a second old. The leader
  // stops reserving space for a region or a tile as soon as that is reported.
  const uint64_t blob_bytes = context_.blobs.bytes();
  const uint64_t stored = blob_bytes + tiles_.bytes();
  const uint64_t stored_since = stored - std::min(stored, stored_when_measured_);
  heartbeat.set_free_bytes(space_.free_bytes - std::min(space_.free_bytes, stored_since));
  heartbeat.set_free_bytes_age_ms(
      static_cast<uint32_t>(std::min<Duration>(context_.runtime.now() - measured_at_, 1h) / 1ms));
  heartbeat.set_volume(space_.volume);
  heartbeat.set_volume_bytes(space_.volume_bytes);
  // What has been deleted counts as used until it is measured as free, or the disk would seem
  // smaller than it is.
  heartbeat.mutable_disk_use()->set_blobs(std::max(blob_bytes, before_measuring_.blobs));
  heartbeat.mutable_disk_use()->set_tiles(std::max(tiles_.bytes(), before_measuring_.tiles));
  heartbeat.mutable_disk_use()->set_temporary(temporary_bytes_);
  heartbeat.set_cannot_write(space_.free_bytes < kLeastFreeBytes || has_failed_lately());
  heartbeat.set_has_unreadable_tiles(tiles_.has_unreadable_files());
  heartbeat.set_disk_wait_ms(static_cast<uint32_t>(waits_.back() / 1ms));
  heartbeat.set_recent_disk_wait_ms(static_cast<uint32_t>(recent_wait() / 1ms));
  heartbeat.set_disk_bytes(disk_.moved_bytes());
  heartbeat.set_disk_rests(context_.runtime.now() < rests_until_ &&
                           recent_wait() < kLeastDiskTimeout / 2);
}

void DiskHealth::serve(const pb::Ping& ping, const Endpoint::Respond& respond) {
  if (trial_writes_.size() == kMostTrialWrites)
    return respond(error_response("its disk has yet to answer the earlier trials"));
  size_t number = 0;
  while (!trial_writes_.insert(number).second) ++number;
  context_.runtime.try_in(
      Runtime::Pool::kDisk,
      [this, number, content = ping.padding().substr(0, kPaddingBytes)] {
        const std::string name = fmt::format("trial/{}", number);
        disk_.write_at(name + ".draft", 0, bytes_of(content));
        disk_.commit(name + ".draft", name);
        disk_.remove(name);
      },
      [this, number, respond](const std::string& error) {
        trial_writes_.erase(number);
        respond(error_response(error));
      });
}

// The wait may grow by only two sample periods from one sample to the next. So if the whole process
// is paused in the middle of a call, the pause is not blamed on the disk.
void DiskHealth::sample_wait() {
  const Duration wait =
      std::min<Duration>(disk_.longest_wait(), waits_.back() + 2 * kWaitSamplePeriod);
  const bool was_stalled = recent_wait() >= kLeastDiskTimeout;
  const Instant now = context_.runtime.now();
  // After a pause, all the samples are too old to count as recent.
  if (now - sampled_at_ >= kWaitMemory) std::ranges::fill(waits_, Duration{});
  sampled_at_ = now;
  waits_.pop_front();
  waits_.push_back(wait);
  const bool is_stalled = recent_wait() >= kLeastDiskTimeout;
  if (is_stalled && !was_stalled)
    context_.runtime.warn("a call to the disk has waited for {:.0f} s", seconds(wait));
  if (was_stalled && !is_stalled) context_.runtime.info("the disk answers again");
}

Duration DiskHealth::recent_wait() const { return std::ranges::max(waits_); }

bool DiskHealth::has_failed_lately() const {
  return context_.runtime.now() - last_write_failure_ < kWriteFailureMemory;
}

// A disk that has begun to fail its writes may fail its reads too, and then has no copies.
void DiskHealth::note_probe(bool failed) {
  if (failed) last_write_failure_ = context_.runtime.now();
  if (failed && !probe_failed_) {
    context_.runtime.warn("the disk fails a trial write, so all that it has is verified");
    context_.blobs.scrub_all_again();
    tiles_.scrub(1ms);
  }
  probe_failed_ = failed;
}

// Blobs and tiles share the disk, and each store verifies only itself when it finds damage.
void DiskHealth::spread_distrust() {
  if (tile_losses_ != tiles_.losses()) context_.blobs.scrub_all_again();
  tile_losses_ = tiles_.losses();
  const uint64_t blob_losses = context_.blobs.losses();
  if (blob_losses_ != blob_losses) tiles_.scrub(1ms);
  blob_losses_ = blob_losses;
}

// The workers of a big farm may share a volume. If each always had a probe in its queue, they would
// keep it slow for each other, and for etcd.
void DiskHealth::rest_after_a_probe(Duration taken) {
  const Duration counted = std::min(taken, kProbePeriod);
  rests_until_ = context_.runtime.now() + context_.cluster.stretched(counted) - counted;
}

void DiskHealth::measure() {
  if (measuring_) return;
  measuring_ = true;
  const Instant now = context_.runtime.now();
  const bool is_due =
      now >= next_probe_ || has_failed_lately() || recent_wait() >= kLeastDiskTimeout / 2;
  const bool probes = is_due && now >= rests_until_;
  if (probes) next_probe_ = now + kProbePeriod;
  const Use before{context_.blobs.bytes(), tiles_.bytes()};
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [this, probes, seed = ++measurements_] {
        // A full disk fails the probe, and its space must be measured all the same.
        bool has_failed = false;
        try {
          if (probes) {
            probe(disk_, seed);
            temporary_bytes_ = count_temporary_bytes(disk_);
          }
        } catch (const std::exception&) {
          has_failed = true;
        }
        return Measurement{disk_.space(), has_failed};
      },
      [this, probes, before, now](const Result<Measurement>& result) {
        measuring_ = false;
        if (probes) rest_after_a_probe(context_.runtime.now() - now);
        if (probes) note_probe(!result.value || result.value->probe_failed);
        if (!result.value) return;
        space_ = result.value->space;
        measured_at_ = now;
        before_measuring_ = before;
        stored_when_measured_ = context_.blobs.bytes() + tiles_.bytes();
      });
}

}  // namespace ferry
