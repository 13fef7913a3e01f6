#include "protocol/terms.h"
#include "simulator/promises/promise.h"
#include "store/tile_state.h"

namespace ferry::simulator {
namespace {

class Counts final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    if (!exchange.is_ok() || exchange.order == nullptr) return;
    const pb::JobInfo& job = exchange.response.job();
    for (int tile = 0; tile < job.counts_size(); ++tile)
      check_count(exchange, job.job(), tile, job.counts(tile));
    truth_.sightings.note(Sighting::kLostTile, job.lost_tiles_size() > 0);

    std::map<uint32_t, uint32_t> counts;
    for (const std::string& state : exchange.response.states()) {
      if (const auto name = check_tile_state(bytes_of(state))) counts[name->tile] = name->samples;
    }
    for (const pb::Proof& proof : exchange.response.proofs())
      counts[proof.tile()] = proof.samples();
    for (const pb::TilePixels& pixels : exchange.response.pixels())
      counts[pixels.tile()] = pixels.samples();
    for (const uint32_t tile : exchange.request.pixels().tiles())
      check_count(exchange, exchange.request.pixels().job(), tile, counts[tile]);
    for (const uint32_t tile : exchange.request.proofs().tiles())
      check_count(exchange, exchange.request.proofs().job(), tile, counts[tile]);
    for (const uint32_t tile : exchange.request.tiles().tiles())
      check_count(exchange, exchange.request.tiles().job(), tile, counts[tile]);
  }

 private:
  using FirstSeen = std::map<uint32_t, Time>;  // By count.

  void check_count(const Exchange& exchange, uint32_t job, uint32_t tile, uint32_t count) {
    FirstSeen& seen = tiles_[{job, tile}];
    for (auto higher = seen.upper_bound(count); higher != seen.end(); ++higher) {
      if (higher->second >= exchange.asked) continue;
      throw Violation("tile {} of job {} had {} samples at {:.3f} s, and now has {}", tile, job,
                      higher->first, seconds(higher->second), count);
    }
    seen.emplace(count, truth_.timeline.now());
    if (count > 0 && !exchange.order->is_unwanted && !is_kept(*exchange.order, job, tile, count))
      throw Violation("tile {} of job {} shows {} samples, and is not synced twice", tile, job,
                      count);
  }

  // A later state may have taken its place while the answer was on its way.
  bool is_kept(const Order& order, uint32_t job, uint32_t tile, uint32_t count) const {
    for (;; count = unit_end(count, order.shot.samples)) {
      const Ledger::Item state = Ledger::tile_state(job, tile, count);
      if (truth_.farm.was_made_safe(state) || truth_.farm.was_made_alone(state)) return true;
      if (count >= order.shot.samples) return false;
    }
  }

  std::map<std::pair<uint32_t, uint32_t>, FirstSeen> tiles_;
};

}  // namespace

std::unique_ptr<Promise> check_counts(const Truth& truth) {
  return std::make_unique<Counts>(truth);
}

}  // namespace ferry::simulator
