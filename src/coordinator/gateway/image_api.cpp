#include "coordinator/gateway/image_api.h"

#include <algorithm>

#include "render/image/allowed_attribute.h"
#include "render/image/deep_image.h"
#include "render/image/exr.h"
#include "render/proof.h"
#include "scene/scene_index.h"
#include "shading/shot/shot_json.h"
#include "store/tile_state.h"

namespace ferry {
namespace {

// The first round times out quickly and tries each tile's other holder, since a machine that has
// lost power is silent for seconds before the leader knows. Later rounds wait for busy keepers,
// and once both holders have had such a round, for slow disks.
constexpr Duration kFirstTileTimeout = 400ms;
constexpr Duration kTileTimeout = 3s;
constexpr uint32_t kTileRounds = 6;
// The memory for all bands in progress. A larger one is given a few rows at a time.
constexpr uint64_t kBandBytes = 42 * kMegabyte;
constexpr Duration kBandPatience = 2 * Reply::kTimeout;
// The memory for all large answers that are partly gathered. One can take 100 MB.
constexpr uint64_t kGatheredBytes = 192 * kMegabyte;
constexpr uint64_t kSmallAnswerBytes = 64 * kKilobyte;

Duration timeout_of_round(uint32_t round) {
  if (round == 1) return kFirstTileTimeout;
  return round <= 3 ? kTileTimeout : kSlowCallTimeout;
}

std::set<uint32_t> tiles_in(const google::protobuf::RepeatedField<uint32_t>& tiles) {
  if (tiles.size() > kMaxTilesPerRequest)
    throw BadInput("ask for {} tiles at most", kMaxTilesPerRequest);
  return {tiles.begin(), tiles.end()};
}

bool is_for_deep(const pb::BandRequest& request) { return request.deep() != 0; }

Image header_of_band(const Shot& shot, const BlobId& scene, bool is_deep) {
  const Image flat = image_header(shot, scene);
  return is_deep ? deep_header(flat) : flat;
}

uint64_t developed_bytes(const pb::BandRequest& request, const Shot& shot, const PixelRect& rect) {
  return rect.area() * header_of_band(shot, {}, is_for_deep(request)).channels.size() *
         sizeof(float);
}

// The rows of the band that the answer has.
PixelRect rows_for(const pb::BandRequest& request, const Shot& shot, PixelRect band) {
  if (request.first_row() >= band.height())
    throw BadInput("band {} has no row {}", request.band(), request.first_row());
  band.y0 += request.first_row();
  if (request.most_rows() == 0) return band;
  const uint64_t room =
      max<uint64_t>(1, kBandBytes * band.height() / developed_bytes(request, shot, band));
  band.y1 =
      band.y0 + static_cast<uint32_t>(min<uint64_t>(room, min(request.most_rows(), band.height())));
  return band;
}

pb::GatewayQuery locate_tiles(uint32_t job, const std::set<uint32_t>& tiles) {
  pb::GatewayQuery query;
  query.mutable_locate_tiles()->set_job(job);
  query.mutable_locate_tiles()->mutable_tiles()->Add(tiles.begin(), tiles.end());
  return query;
}

Shot shot_of(const pb::TileLocations& job) {
  return parse_recorded_shot(job.bare_shot(), "a job's shot");
}

}  // namespace

struct ImageApi::Gathering {
  uint32_t job;
  std::set<uint32_t> tiles;  // Those still to be fetched.
  Reply reply;
  std::optional<pb::ProofOrder> proof;
  bool as_pixels = false;
  pb::ApiResponse response;
  uint32_t round = 0;
  size_t calls = 0;
  bool is_cut_short = false;  // Whether a keeper gave some tiles in this round, and has more.
  uint64_t bytes = 0;         // Of `response`.
  std::optional<Instant> wanted_until;
  bool is_over = false;
  std::string store_failure;

  void finish() {
    is_over = true;
    reply.send(std::exchange(response, {}));
  }
  void drop(const std::string& why) {
    is_over = true;
    response = pb::ApiResponse();
    reply.try_again(why);
  }
};

struct ImageApi::Band {
  // This is too slow to run on the loop.
  void develop_states(const pb::ApiResponse& response) {
    const FilmLayout layout(shot);
    if (image.channels.empty()) image = header_of_band(shot, scene, is_deep).blank(rect);
    for (const std::string& state : response.states()) {
      const TileStateName name = name_of_tile_state(bytes_of(state));
      TileSums sums(tiles.rect(name.tile), layout);
      add_tile_state(bytes_of(state), sums);
      if (sums.rect().height() == rect.height()) {
        develop(layout, sums, name.samples, image);
      } else {
        Image tile = image.blank(sums.rect());  // The answer has only some of its rows.
        develop(layout, sums, name.samples, tile);
        paste(tile, image);
      }
      is_final = is_final && name.samples == shot.samples;
    }
  }

  std::string encode() {
    if (!index.empty()) FilmParts(shot).list_names(index, image);
    add_allowed_attribute(allowed, image);
    return std::string(text_of(encode_exr(image)));
  }

  // A later request may have been made when the job had more samples than this band.
  void answer(pb::ApiResponse response) {
    is_over = true;
    if (is_taken_over && response.status() == pb::ApiResponse::OK && !is_final)
      return reply.try_again("the keepers of some tiles are too slow for a preview");
    reply.send(std::move(response));
  }

  uint32_t job;
  BlobId scene;
  Shot shot;
  PixelRect rect;
  TileGrid tiles;  // Of the whole frame.
  uint32_t end_tile;
  uint64_t bytes;
  Reply reply;  // To the latest request for it.
  Instant asked_at;
  bool is_deep = false;
  bool is_taken_over = false;
  bool is_over = false;
  std::weak_ptr<Gathering> gathering;
  Bytes index;  // Loaded only if the band lists the scene's objects.
  std::string allowed;
  Image image;
  bool is_final = true;  // Whether every tile so far has all its samples.
};

ImageApi::ImageApi(GatewayContext& context, BlobReader& blobs)
    : context_(context), blobs_(blobs), tiles_(context.endpoint) {}

void ImageApi::send_states(const pb::TilesRequest& request, const Reply& reply) {
  gather(std::make_shared<Gathering>(Gathering{request.job(), tiles_in(request.tiles()), reply}));
}

void ImageApi::send_pixels(const pb::TilesRequest& request, const Reply& reply) {
  gather(std::make_shared<Gathering>(Gathering{.job = request.job(),
                                               .tiles = tiles_in(request.tiles()),
                                               .reply = reply,
                                               .as_pixels = true}));
}

void ImageApi::send_proofs(const pb::ProofsRequest& request, const Reply& reply) {
  pb::ProofOrder order;
  order.set_layer(request.layer().empty() ? "beauty" : request.layer());
  order.set_step(max(request.step(), 1U));
  gather(std::make_shared<Gathering>(
      Gathering{request.job(), tiles_in(request.tiles()), reply, std::move(order)}));
}

void ImageApi::send_band(const pb::BandRequest& request, const Reply& reply) {
  context_.ask_leader(locate_tiles(request.job(), {}), reply,
                      [this, request, reply](const pb::GatewayAnswer& answer) {
                        start_band(request, answer.tiles(), reply);
                      });
}

void ImageApi::start_band(const pb::BandRequest& request, const pb::TileLocations& job,
                          const Reply& reply) {
  const Shot shot = shot_of(job);
  const TileGrid tiles = film_tiles(shot.window());
  if (request.band() >= tiles.rows()) throw BadInput("the job has no band {}", request.band());
  if (is_for_deep(request) && !shot.aovs.deep)
    throw BadInput("the job has no deep image, since its shot's aovs lack \"deep\"");
  const uint32_t first = request.band() * tiles.columns();
  PixelRect rect = tiles.rect(first);
  const uint32_t wanted = request.most_tiles() > 0 ? request.most_tiles() : tiles.columns();
  const uint32_t end = first + min(wanted, tiles.columns());
  rect.x1 = tiles.rect(end - 1).x1;
  rect = rows_for(request, shot, rect);

  uint64_t bytes = developed_bytes(request, shot, rect);
  if (bytes > kBandBytes) {
    throw BadInput(
        "the frame is too wide for a coordinator to develop; use `ferry wait {} -o FILE`",
        request.job());
  }
  std::erase_if(bands_, [](const std::weak_ptr<Band>& band) { return band.expired(); });
  if (take_over_band(request, rect, reply)) return;
  const bool has_manifest = !is_for_deep(request) && request.band() == 0 &&
                            request.first_row() == 0 && FilmParts(shot).lists_names();
  if (has_manifest) bytes = min(bytes + job.index().bytes(), kBandBytes);
  uint64_t in_hand = bytes;
  for (const std::weak_ptr<Band>& other : bands_) {
    if (const auto band = other.lock()) in_hand += band->bytes;
  }
  if (in_hand > kBandBytes) return reply.refuse("other images are being developed", 1s);

  const auto band = std::make_shared<Band>(Band{request.job(), blob_id(job.index()), shot, rect,
                                                tiles, end, bytes, reply, context_.runtime.now()});
  band->is_deep = is_for_deep(request);
  band->allowed = job.allowed();
  bands_.push_back(band);
  const Reply answer(std::bind_front(&Band::answer, band));
  if (!has_manifest) return develop_band(band, first, answer);
  blobs_.load(job.index(), answer, [this, band, answer](Bytes index) {
    band->index = std::move(index);
    develop_band(band, 0, answer);
  });
}

// Slow disks may never give a whole band in the time that a request has. So the work outlasts a
// request that is turned away, and its repeat takes it over.
bool ImageApi::take_over_band(const pb::BandRequest& request, const PixelRect& rect,
                              const Reply& reply) {
  const Instant now = context_.runtime.now();
  for (const std::weak_ptr<Band>& entry : bands_) {
    const std::shared_ptr<Band> band = entry.lock();
    if (!band || band->is_over || band->job != request.job() ||
        band->is_deep != is_for_deep(request) || band->rect != rect ||
        now - band->asked_at < Reply::kTimeout)
      continue;
    band->reply = reply;
    band->asked_at = now;
    band->is_taken_over = true;
    if (const auto gathering = band->gathering.lock())
      gathering->wanted_until = now + kBandPatience;
    return true;
  }
  return false;
}

// Fetches and develops the band's tiles, one request's worth at a time.
void ImageApi::develop_band(const std::shared_ptr<Band>& band, uint32_t first_tile,
                            const Reply& reply) {
  const uint32_t end = min<uint32_t>(first_tile + kMaxTilesPerRequest, band->end_tile);
  const auto go_on = reply.catching([=, this](Result<std::string> exr) {
    if (!exr.value) throw Failure("{}", exr.error);
    if (end < band->end_tile) return develop_band(band, end, reply);
    pb::ApiResponse response;
    response.set_exr(std::move(*exr.value));
    reply.send(std::move(response));
  });
  const Reply with_states([=, this](pb::ApiResponse response) {
    if (response.status() != pb::ApiResponse::OK) return reply.send(std::move(response));
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [band, end, response = std::move(response)] {
          band->develop_states(response);
          return end < band->end_tile ? std::string() : band->encode();
        },
        go_on);
  });
  const auto gathering = std::make_shared<Gathering>(Gathering{band->job, {}, with_states});
  for (uint32_t tile = first_tile; tile < end; ++tile) gathering->tiles.insert(tile);
  gathering->wanted_until = band->asked_at + kBandPatience;
  band->gathering = gathering;
  gather(gathering);
}

// Starts a round of reads. A keeper may delete a state just as it is asked for, because a later one
// has been recorded. The next round then asks for the later one.
void ImageApi::gather(const std::shared_ptr<Gathering>& gathering) {
  context_.ask_leader(locate_tiles(gathering->job, gathering->tiles), gathering->reply,
                      [this, gathering](const pb::GatewayAnswer& answer) {
                        ask_holders(gathering, answer.tiles());
                      });
}

void ImageApi::ask_holders(const std::shared_ptr<Gathering>& gathering,
                           const pb::TileLocations& found) {
  if (gathering->is_over) return;
  if (!gathering->wanted_until) gathering->wanted_until = context_.runtime.now() + Reply::kTimeout;
  // Its client has been turned away by then, and more rounds would only keep the keepers busy.
  if (context_.runtime.now() > *gathering->wanted_until)
    return gathering->drop("the keepers of some tiles are too busy");
  if (std::optional<pb::ProofOrder>& proof = gathering->proof) {
    proof->set_bare_shot(found.bare_shot());
    // This throws for a bad layer or step, before any keeper is asked.
    const PreviewEncoder trial(shot_of(found), proof->layer(), proof->step());
  }
  gathering->tiles.clear();
  std::map<Address, pb::ReadTiles> requests;
  for (const pb::TileLocations::Tile& tile : found.tiles()) {
    if (tile.holders().empty()) throw Failure("the leader knows of no holder of a tile");
    // The read has been repeated already, and another gateway may reach the store.
    if (!gathering->store_failure.empty() && is_in_the_store(tile.holders(0)) &&
        gathering->bytes == 0)
      return gathering->reply.try_again(gathering->store_failure);
    // The longer rounds would only keep the client from another gateway.
    const auto is_cut_off = std::bind_front(&GatewayContext::is_cut_off_from, &context_);
    if (gathering->round > 0 && std::ranges::all_of(tile.holders(), is_cut_off))
      return gathering->reply.try_again("this coordinator is cut off from the keepers of a tile");
    gathering->tiles.insert(tile.tile());
    const auto turn = static_cast<int>(gathering->round) % tile.holders_size();
    pb::ReadTiles& read = requests[tile.holders(turn)];
    read.set_job(found.job());
    read.add_tiles(tile.tile());
    read.add_samples(tile.samples());
  }
  if (requests.empty()) return gathering->finish();
  if (gathering->round++ == kTileRounds) {
    const std::string& failure = gathering->store_failure;
    return gathering->reply.try_again(failure.empty() ? "the keepers of some tiles do not answer"
                                                      : failure);
  }
  gathering->calls = requests.size();
  for (auto& [keeper, request] : requests) {
    if (gathering->proof) *request.mutable_proof() = *gathering->proof;
    if (gathering->as_pixels) request.set_pixels_of_shot(found.bare_shot());
    ask_for_tiles(keeper, std::move(request), gathering);
  }
}

// Counts some more bytes of an answer. Large answers have room in the order in which they began,
// and the first always has. The others are dropped, and their clients ask again.
void ImageApi::make_room(const std::shared_ptr<Gathering>& growing, uint64_t bytes) {
  const bool was_small = growing->bytes <= kSmallAnswerBytes;
  growing->bytes += bytes;
  if (growing->bytes <= kSmallAnswerBytes) return;
  if (was_small) large_answers_.push_back(growing);
  uint64_t taken = 0;
  for (const std::weak_ptr<Gathering>& entry : std::exchange(large_answers_, {})) {
    const std::shared_ptr<Gathering> answer = entry.lock();
    if (!answer || answer->is_over) continue;
    if (taken > 0 && taken + answer->bytes > kGatheredBytes) {
      answer->drop("other large answers are being gathered");
    } else {
      taken += answer->bytes;
      large_answers_.push_back(answer);
    }
  }
}

void ImageApi::ask_for_tiles(const Address& keeper, pb::ReadTiles request,
                             const std::shared_ptr<Gathering>& gathering) {
  const auto next_round = [this, gathering] { gather(gathering); };
  const Duration timeout = timeout_of_round(gathering->round);
  tiles_.read(
      keeper, std::move(request), timeout,
      [this, gathering, next_round, is_stored = is_in_the_store(keeper)](pb::Response response) {
        if (is_stored && !response.error().empty()) gathering->store_failure = response.error();
        if (response.error().empty()) make_room(gathering, response.ByteSizeLong());
        if (gathering->is_over) return;
        const size_t wanted = gathering->tiles.size();
        for (std::string& state : *response.mutable_states()) {
          const std::optional<TileStateName> name = check_tile_state(bytes_of(state));
          if (name && gathering->tiles.erase(name->tile) > 0)
            gathering->response.add_states(std::move(state));
        }
        for (pb::Proof& proof : *response.mutable_proofs()) {
          if (gathering->tiles.erase(proof.tile()) > 0)
            *gathering->response.add_proofs() = std::move(proof);
        }
        for (pb::TilePixels& pixels : *response.mutable_pixels()) {
          if (gathering->tiles.erase(pixels.tile()) > 0)
            *gathering->response.add_pixels() = std::move(pixels);
        }
        gathering->is_cut_short |= response.tiles_left() > 0 && gathering->tiles.size() < wanted;
        if (--gathering->calls > 0) return;
        if (gathering->tiles.empty()) return gathering->finish();
        if (gathering->is_cut_short) {
          gathering->is_cut_short = false;
          --gathering->round;  // It does not count as a failed try.
          return next_round();
        }
        context_.runtime.after(100ms * (gathering->round - 1), next_round);
      });
}

}  // namespace ferry
