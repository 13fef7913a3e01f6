#include "coordinator/film/tile_reports.h"

#include "store/byte_stream.h"

namespace ferry {
namespace {

// Writes each state as two varints: its tile and its count, XORed with those of the state before.
Bytes pack(const pb::JobReport& report) {
  const int count = min(report.tiles_size(), report.samples_size());
  Bytes bytes;
  bytes.reserve(4 * static_cast<size_t>(count));
  uint32_t tile = 0;
  uint32_t samples = 0;
  for (int i = 0; i < count; ++i) {
    put_varints<2>(bytes, {report.tiles(i) ^ tile, report.samples(i) ^ samples});
    tile = report.tiles(i);
    samples = report.samples(i);
  }
  return bytes;
}

template <typename Visit>
void unpack(ByteView bytes, Visit visit) {
  uint32_t tile = 0;
  uint32_t samples = 0;
  for (ByteReader reader(bytes); !reader.empty();) {
    tile ^= reader.get_varint();
    samples ^= reader.get_varint();
    visit(tile, samples);
  }
}

}  // namespace

ByteView TileReports::packed(WorkerNumber worker) const {
  if (worker >= latest_.size()) return {};
  return ByteView(log_).subspan(latest_[worker].offset, latest_[worker].size);
}

bool TileReports::hear(WorkerNumber worker, const pb::JobReport& report) {
  const Bytes bytes = pack(report);
  if (std::ranges::equal(bytes, packed(worker))) return false;
  if (worker >= latest_.size()) latest_.resize(worker + 1);
  live_bytes_ += bytes.size() - latest_[worker].size;
  latest_[worker] = {static_cast<uint32_t>(log_.size()), static_cast<uint32_t>(bytes.size())};
  append(log_, bytes);
  if (log_.size() > 2 * live_bytes_) compact();
  return true;
}

void TileReports::compact() {
  Bytes log;
  log.reserve(live_bytes_);
  for (Extent& extent : latest_) {
    const ByteView bytes = ByteView(log_).subspan(extent.offset, extent.size);
    extent.offset = static_cast<uint32_t>(log.size());
    append(log, bytes);
  }
  log_ = std::move(log);
}

void TileReports::replay(
    const std::function<void(WorkerNumber, const pb::JobReport&)>& hear) const {
  pb::JobReport report;
  for (size_t place = 0; place < latest_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    report.Clear();
    unpack(packed(worker), [&](uint32_t tile, uint32_t samples) {
      report.add_tiles(tile);
      report.add_samples(samples);
    });
    if (!report.tiles().empty()) hear(worker, report);
  }
}

size_t TileReports::count_on(WorkerNumber worker) const {
  size_t count = 0;
  unpack(packed(worker), [&](uint32_t, uint32_t) { ++count; });
  return count;
}

TileReports::Findings TileReports::audit(std::span<const uint32_t> recorded,
                                         const Membership& membership) const {
  struct Tile {
    CopySet counted;
    WorkerNumber passed_over = kNoWorker;   // It may count beside those that came after it.
    WorkerNumber first_holder = kNoWorker;  // Among the workers that are up, as are the next two.
    uint16_t holders = 0;
    bool spans_domains = false;
    bool has_another_state = false;
    uint16_t writable_copies = 0;
  };
  std::vector<Tile> tiles(recorded.size());
  for (size_t place = 0; place < latest_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    const bool is_up = membership.is_up(worker);
    const bool counts = membership.is_staying(worker) ||
                        (membership.leaving().empty() && membership.is_worth_awaiting(worker));
    unpack(packed(worker), [&](uint32_t index, uint32_t samples) {
      if (index >= tiles.size()) return;
      Tile& tile = tiles[index];
      if (samples != recorded[index]) {
        tile.has_another_state |= is_up;
        return;
      }
      if (is_up) {
        if (tile.holders++ == 0) tile.first_holder = worker;
        tile.spans_domains |=
            membership.domain_number(worker) != membership.domain_number(tile.first_holder);
      }
      if (membership.can_write(worker)) ++tile.writable_copies;
      if (!counts || tile.counted.size() == CopySet::kMost) return;
      if (membership.adds_a_copy(tile.counted, worker)) return tile.counted.push_back(worker);
      tile.passed_over = worker;
    });
  }
  Findings findings{.fewest_copies = membership.most_copies()};
  for (size_t index = 0; index < tiles.size(); ++index) {
    const Tile& tile = tiles[index];
    uint32_t copies = tile.counted.size();
    if (tile.passed_over != kNoWorker && membership.adds_a_copy(tile.counted, tile.passed_over))
      ++copies;
    const bool is_saved = recorded[index] == 0 || copies >= membership.wanted_copies();
    if (recorded[index] > 0) {
      const bool fail_together = membership.knows_domains() && !tile.spans_domains;
      findings.fewest_copies = min<uint32_t>(
          findings.fewest_copies, fail_together ? min<uint32_t>(tile.holders, 1) : tile.holders);
    }
    if (recorded[index] > 0 && tile.holders == 0) {
      findings.has_lost_tiles = true;
    } else if (!is_saved || tile.has_another_state) {
      findings.needs_repair = true;
      findings.has_leaving_tiles |= !is_saved && copies == 0;
    } else if (tile.writable_copies > membership.most_copies() && membership.leaving().empty()) {
      findings.has_spare_copies = true;
    }
  }
  return findings;
}

}  // namespace ferry
