#include <algorithm>

#include "protocol/stages.h"
#include "protocol/wire/tile_pixels.h"
#include "render/proof.h"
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
    if (const pb::JobInfo* job = exchange.job()) check_light_cache(*job, exchange.order->reference);
    for (const std::string& state : exchange.response.states()) check_state(exchange, state);
    for (const pb::Proof& proof : exchange.response.proofs()) check_proof(exchange, proof);
    for (const pb::TilePixels& pixels : exchange.response.pixels()) check_pixels(exchange, pixels);
  }

 private:
  void check_light_cache(const pb::JobInfo& job, const ReferenceFilm& reference) const {
    const std::shared_ptr<const Bytes>& expected = reference.light_cache();
    if (!job.has_light_cache()) return;
    if (!expected || BlobId::of(*expected).hex() != job.light_cache().id())
      throw Violation("the light cache of job {} is not the reference's", job.job());
    truth_.sightings.note(Sighting::kLightCache,
                          job.progress() > 0 && reference.ends_paths_in_its_cache());
    truth_.sightings.note(Sighting::kLostLightCache, job.has_training());
  }

  void check_state(const Exchange& exchange, const std::string& state) const {
    const pb::TilesRequest& asked = exchange.request.tiles();
    Order& order = *exchange.order;
    const std::optional<TileStateName> name = check_tile_state(bytes_of(state));
    if (!name || job_number(name->job) != asked.job() || name->samples > order.shot.samples ||
        std::ranges::count(asked.tiles(), name->tile) == 0) {
      throw Violation("a tile of job {} is damaged, or is not one that was asked for", asked.job());
    }
    truth_.sightings.note(Sighting::kPilot, is_a_pilot(asked.job()));
    truth_.sightings.note(Sighting::kPreview, name->samples < order.shot.samples);
    const Bytes expected = encode_tile_state(*name, order.reference.at(name->tile, name->samples));
    if (text_of(expected) != state) {
      throw Violation("tile {} of job {} differs from the reference at {} samples", name->tile,
                      asked.job(), name->samples);
    }
  }

  static void check_pixels(const Exchange& exchange, const pb::TilePixels& pixels) {
    Order& order = *exchange.order;
    const uint32_t job = exchange.request.pixels().job();
    const pb::TilePixels expected =
        TilePixelsEncoder(order.shot)
            .encode({.tile = pixels.tile(), .samples = pixels.samples()},
                    order.reference.at(pixels.tile(), pixels.samples()));
    if (!is_intact(pixels, job) || pixels.data() != expected.data()) {
      throw Violation("the pixels of tile {} of job {} are not the reference's at {} samples",
                      pixels.tile(), job, pixels.samples());
    }
  }

  void check_proof(const Exchange& exchange, const pb::Proof& proof) const {
    const pb::ProofsRequest& asked = exchange.request.proofs();
    Order& order = *exchange.order;
    const std::vector<uint16_t> expected =
        PreviewEncoder(order.shot, asked.layer(), asked.step())
            .print(order.reference.at(proof.tile(), proof.samples()), proof.samples());
    const auto* bytes = reinterpret_cast<const char*>(expected.data());
    if (proof.values() != std::string_view(bytes, expected.size() * sizeof(uint16_t))) {
      throw Violation("the proof of tile {} of job {} is not the reference's at {} samples",
                      proof.tile(), asked.job(), proof.samples());
    }
    truth_.sightings.note(Sighting::kProof);
  }

  std::set<uint32_t> done_;
};

}  // namespace

std::unique_ptr<Promise> check_exactness(const Truth& truth) {
  return std::make_unique<Exactness>(truth);
}

}  // namespace ferry::simulator
