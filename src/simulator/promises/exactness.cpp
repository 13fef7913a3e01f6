#include <algorithm>

#include "protocol/terms.h"
#include "simulator/promises/promise.h"
#include "store/tile_state.h"

namespace ferry::simulator {
namespace {

class Exactness final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    if (const pb::JobInfo* job = exchange.job(); job && job->state() == pb::JobInfo::DONE) {
      const uint32_t samples = exchange.order->shot.samples;
      if (job->least_samples() != samples ||
          std::ranges::count(job->counts(), samples) != job->counts_size()) {
        throw Violation("job {} is done, and some tile is not", job->job());
      }
      truth_.sightings.note(Sighting::kFrame, done_.insert(job->job()).second);
    }
    for (const std::string& state : exchange.response.states()) check_state(exchange, state);
  }

 private:
  void check_state(const Exchange& exchange, const std::string& state) const {
    const pb::TilesRequest& asked = exchange.request.tiles();
    Order& order = *exchange.order;
    const std::optional<TileStateName> name = check_tile_state(bytes_of(state));
    if (!name || job_number(name->job) != asked.job() || name->samples > order.shot.samples ||
        std::ranges::count(asked.tiles(), name->tile) == 0) {
      throw Violation("a tile of job {} is damaged, or is not one that was asked for", asked.job());
    }
    truth_.sightings.note(Sighting::kPreview, name->samples < order.shot.samples);
    const Bytes expected = encode_tile_state(*name, order.reference.at(name->tile, name->samples));
    if (text_of(expected) != state) {
      throw Violation("tile {} of job {} differs from the reference at {} samples", name->tile,
                      asked.job(), name->samples);
    }
  }

  std::set<uint32_t> done_;
};

}  // namespace

std::unique_ptr<Promise> check_exactness(const Truth& truth) {
  return std::make_unique<Exactness>(truth);
}

}  // namespace ferry::simulator
