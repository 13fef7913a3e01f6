#include "coordinator/api/image_api.h"

#include "render/cryptomatte.h"
#include "render/exr.h"
#include "render/proof.h"
#include "store/tile_state.h"

namespace ferry {
namespace {

constexpr Duration kTileTimeout = 3s;
constexpr uint32_t kTileRounds = 6;
// The pixels of all the bands in hand. One of a 4K frame with every AOV and group has 37 MB.
constexpr uint64_t kBandBytes = 40 * kMegabyte;

std::set<uint32_t> tiles_in(const google::protobuf::RepeatedField<uint32_t>& tiles) {
  if (tiles.size() > kMaxTilesPerRequest)
    throw BadInput("ask for {} tiles at most", kMaxTilesPerRequest);
  return {tiles.begin(), tiles.end()};
}

uint64_t developed_bytes(const Shot& shot) {
  Shot one_pixel = shot;
  one_pixel.crop = PixelRect{0, 0, 1, 1};
  return shot.window().area() * blank_image(one_pixel, {}).channels.size() * sizeof(float);
}

}  // namespace

struct ImageApi::Gathering {
  uint32_t job;
  std::set<uint32_t> tiles;  // Still to get.
  Reply reply;
  std::optional<pb::ProofOrder> proof;
  pb::ApiResponse response;
  uint32_t round = 0;
  size_t calls = 0;
};

struct ImageApi::Band {
  // Blocks.
  void develop_states(const pb::ApiResponse& response) {
    const FilmLayout layout(shot);
    if (image.channels.empty()) image = blank_image(shot, scene);
    for (const std::string& state : response.states()) {
      const TileStateName name = name_of_tile_state(bytes_of(state));
      TileSums sums(tiles.rect(name.tile), layout.channel_count());
      add_tile_state(bytes_of(state), sums);
      develop(layout, sums, name.samples, image);
    }
  }

  std::string encode() {
    if (index) add_cryptomatte_manifest(index->names().objects, image);
    return std::string(text_of(encode_exr(image)));
  }

  uint32_t job;
  BlobId scene;
  Shot shot;       // Cropped to the band.
  TileGrid tiles;  // Of the whole frame.
  uint32_t end_tile;
  uint64_t bytes;
  std::shared_ptr<const SceneIndex> index;  // If the band is to name the scene's objects.
  Image image;
};

ImageApi::ImageApi(LeaderContext& context, const Membership& membership, SceneLibrary& library,
                   JobBoard& board)
    : context_(context),
      membership_(membership),
      library_(library),
      board_(board),
      tiles_(context.endpoint, kTileTimeout) {}

void ImageApi::send_states(const pb::TilesRequest& request, const Reply& reply) {
  gather(std::make_shared<Gathering>(Gathering{request.job(), tiles_in(request.tiles()), reply}));
}

void ImageApi::send_proofs(const pb::ProofsRequest& request, const Reply& reply) {
  const Job& job = board_.find(request.job());
  pb::ProofOrder order;
  order.set_bare_shot(job.record().bare_shot());
  order.set_layer(request.layer().empty() ? "beauty" : request.layer());
  order.set_step(max(request.step(), 1U));
  // The keepers are to be asked for nothing that they would refuse.
  const PreviewEncoder trial(job.shot(), order.layer(), order.step());
  gather(std::make_shared<Gathering>(
      Gathering{request.job(), tiles_in(request.tiles()), reply, std::move(order)}));
}

void ImageApi::send_band(const pb::BandRequest& request, const Reply& reply) {
  const Job& job = board_.find(request.job());
  const TileGrid tiles = film_tiles(job.shot());
  if (request.band() >= tiles.rows()) throw BadInput("the job has no band {}", request.band());
  const uint32_t first = request.band() * tiles.columns();
  Shot shot = job.shot();
  shot.crop = tiles.rect(first);
  shot.crop->x1 = job.shot().window().x1;

  const uint64_t bytes = developed_bytes(shot);
  if (bytes > kBandBytes) {
    throw BadInput(
        "the frame is too wide for a coordinator to develop; use `ferry wait {} -o FILE`",
        request.job());
  }
  std::erase_if(bands_, [](const std::weak_ptr<Band>& band) { return band.expired(); });
  uint64_t in_hand = bytes;
  for (const std::weak_ptr<Band>& other : bands_) {
    if (const auto band = other.lock()) in_hand += band->bytes;
  }
  if (in_hand > kBandBytes) return reply.refuse("other images are being developed", 1s);

  const auto band = std::make_shared<Band>(Band{request.job(), blob_id(job.record().scene()), shot,
                                                tiles, first + tiles.columns(), bytes});
  bands_.push_back(band);
  if (request.band() > 0 || !shot.aovs.cryptomatte) return develop_band(band, first, reply);
  library_.load_index(job.scene().record().index(), reply,
                      [this, band, reply](const std::shared_ptr<const SceneIndex>& index) {
                        band->index = index;
                        develop_band(band, 0, reply);
                      });
}

// A request's worth of states at a time.
void ImageApi::develop_band(const std::shared_ptr<Band>& band, uint32_t first_tile,
                            const Reply& reply) {
  const uint32_t end = min<uint32_t>(first_tile + kMaxTilesPerRequest, band->end_tile);
  const auto go_on = lifetime_.guard(reply.catching([=, this](Result<std::string> exr) {
    if (!exr.value) throw Failure("{}", exr.error);
    if (end < band->end_tile) return develop_band(band, end, reply);
    pb::ApiResponse response;
    response.set_exr(std::move(*exr.value));
    reply.send(std::move(response));
  }));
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
  gather(gathering);
}

// A keeper may drop a state just as it is asked for, once a later one is recorded. The next round
// then asks for that one.
void ImageApi::gather(const std::shared_ptr<Gathering>& gathering) {
  const Job& job = board_.find(gathering->job);
  const std::vector<uint32_t>& recorded = job.film().recorded();
  std::map<WorkerNumber, pb::ReadTiles> requests;
  for (const uint32_t tile : gathering->tiles) {
    if (tile >= recorded.size()) throw BadInput("the job has no tile {}", tile);
    if (recorded[tile] == 0) continue;
    const std::vector<WorkerNumber> holders = job.film().holders(tile);
    if (holders.empty())
      throw RefusedForNow("tile {} has lost both its copies, and must be traced again", tile);
    pb::ReadTiles& read = requests[holders[gathering->round % holders.size()]];
    read.set_job(job.id());
    read.add_tiles(tile);
    read.add_samples(recorded[tile]);
  }
  if (requests.empty()) return gathering->reply.send(std::move(gathering->response));
  if (gathering->round++ == kTileRounds)
    return gathering->reply.try_again("the keepers of some tiles do not answer");
  gathering->calls = requests.size();
  for (auto& [worker, request] : requests) {
    if (gathering->proof) *request.mutable_proof() = *gathering->proof;
    ask_for_tiles(worker, std::move(request), gathering);
  }
}

void ImageApi::ask_for_tiles(WorkerNumber worker, pb::ReadTiles request,
                             const std::shared_ptr<Gathering>& gathering) {
  const auto next_round =
      lifetime_.guard(gathering->reply.catching([this, gathering] { gather(gathering); }));
  tiles_.read(membership_[worker].record.address(), std::move(request),
              lifetime_.guard([this, gathering, next_round](pb::Response response) {
                for (std::string& state : *response.mutable_states()) {
                  const std::optional<TileStateName> name = check_tile_state(bytes_of(state));
                  if (name && gathering->tiles.erase(name->tile) > 0)
                    gathering->response.add_states(std::move(state));
                }
                for (pb::Proof& proof : *response.mutable_proofs()) {
                  if (gathering->tiles.erase(proof.tile()) > 0)
                    *gathering->response.add_proofs() = std::move(proof);
                }
                if (--gathering->calls == 0)
                  context_.runtime.after(100ms * (gathering->round - 1), next_round);
              }));
}

}  // namespace ferry
