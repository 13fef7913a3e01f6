#include "client/finishing/farm_denoiser.h"

#include <numeric>
#include <thread>

#include "client/finishing/denoiser.h"
#include "client/jobs.h"
#include "client/side_by_side.h"
#include "protocol/denoise_blocks.h"
#include "protocol/wire/tile_pixels.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Clock = FarmClient::Clock;

// A block mostly waits for the round trips of a busy machine.
constexpr size_t kLanes = 48;
// A smaller block would be nearly all surroundings.
constexpr uint32_t kLeastSide = 3;
// After so many rounds in which every worker has failed, and no block has come, the client gives
// up.
constexpr int kMostVainRounds = 2;
constexpr auto kLongestBlock = 60s;
constexpr auto kLeastPoll = 100ms;

}  // namespace

FarmDenoiser::FarmDenoiser(FarmClient& farm) : farm_(farm) { find_workers(); }

// Neighbours in the list are different workers.
void FarmDenoiser::find_workers() {
  const pb::FarmInfo info = look_up_farm(farm_);
  failed_.clear();
  places_.clear();
  std::multimap<uint32_t, std::string> by_rank;
  for (const pb::WorkerInfo& worker : info.workers()) {
    if (!worker.up() || worker.slow() || worker.draining()) continue;
    for (uint32_t rank = 0; rank < min(worker.denoisers(), 1024U); ++rank)
      by_rank.emplace(rank, worker.name());
  }
  for (const auto& [rank, name] : by_rank) places_.push_back(name);
}

std::optional<std::string> FarmDenoiser::fetch(const pb::JobInfo& job, ImageAssembler& assembler) {
  find_workers();
  const Shot& shot = assembler.shot();
  const uint32_t side = choose_side(shot);
  const DenoiseBlocks blocks(shot, side);
  request_.set_job(job.job());
  request_.mutable_block()->set_side(side);
  try {
    if (blocks.count() > 1)
      request_.mutable_block()->set_exposure(measure_exposure(job.job(), shot));
  } catch (const RefusedForNow& refusal) {
    return refusal.what();
  }

  std::vector<uint32_t> left(blocks.count());
  std::iota(left.begin(), left.end(), 0);
  const auto has_come = [&](uint32_t block) {
    return assembler.are_final(blocks.tiles_in(blocks.rect(block)));
  };
  for (int vain_rounds = 0; vain_rounds < kMostVainRounds && has_workers(); find_workers()) {
    run_round(left, assembler);
    if (std::erase_if(left, has_come) == 0) ++vain_rounds;
    if (!left.empty()) continue;
    assembler.check_is_its_job(look_up_job(farm_, job.job()));
    blocks_denoised_ = blocks.count();
    return std::nullopt;
  }
  return trouble_;
}

// The least that lets all the blocks be denoised at once. A small image stays whole.
uint32_t FarmDenoiser::choose_side(const Shot& shot) const {
  uint32_t side = DenoiseBlocks::most_side(shot);
  if (DenoiseBlocks(shot, side).count() == 1) return side;
  while (side > kLeastSide && DenoiseBlocks(shot, side - 1).count() <= places_.size()) --side;
  return side;
}

// From a lattice of tiles.
float FarmDenoiser::measure_exposure(uint32_t job, const Shot& shot) {
  constexpr uint32_t kAcross = 8;
  const TileGrid grid = film_tiles(shot.window());
  pb::ApiRequest request;
  request.mutable_pixels()->set_job(job);
  for (uint32_t i = 0; i < kAcross * kAcross; ++i) {
    const uint32_t row = (i / kAcross * 2 + 1) * grid.rows() / (2 * kAcross);
    const uint32_t column = (i % kAcross * 2 + 1) * grid.columns() / (2 * kAcross);
    request.mutable_pixels()->add_tiles(row * grid.columns() + column);
  }
  const pb::ApiResponse response = farm_.call(request);
  const Image header = image_header(shot, {});
  std::vector<Image> tiles;
  for (const pb::TilePixels& pixels : response.pixels()) {
    if (!is_intact(pixels, job) || pixels.tile() >= grid.count()) continue;
    Image& tile = tiles.emplace_back(header.blank(grid.rect(pixels.tile())));
    decompress_exr_tile(bytes_of(pixels.data()), tile.window, tile);
  }
  return Denoiser::exposure_for(tiles);
}

// Each denoiser has one block in hand and one waiting, however few lanes there are to fetch them.
void FarmDenoiser::run_round(std::span<const uint32_t> blocks, ImageAssembler& assembler) {
  const size_t ahead = 2 * places_.size();
  const auto begin = [&](size_t turn) {
    if (turn >= blocks.size()) return;
    if (const std::optional<std::string> worker = worker_for(turn))
      ask(*worker, blocks[turn], true);
  };
  side_by_side(min(ahead, blocks.size()), kLanes, begin);
  side_by_side(blocks.size(), min(kLanes, ahead), [&](size_t turn) {
    fetch_block(blocks[turn], turn, assembler);
    begin(turn + ahead);
  });
}

// It returns without the block only if every worker has failed.
void FarmDenoiser::fetch_block(uint32_t block, size_t turn, ImageAssembler& assembler) {
  const DenoiseBlocks blocks(assembler.shot(), request_.block().side());
  const std::vector<uint32_t> tiles = blocks.tiles_in(blocks.rect(block));
  std::map<std::string, Clock::time_point> first_asked;
  while (const std::optional<std::string> worker = worker_for(turn)) {
    const Clock::time_point now = Clock::now();
    const pb::ApiResponse response = ask(*worker, block, false);
    for (const pb::TilePixels& pixels : response.pixels()) assembler.take(pixels, tiles);
    if (assembler.are_final(tiles)) return;
    if (now - first_asked.try_emplace(*worker, now).first->second > kLongestBlock)
      give_up_on(*worker, fmt::format("worker {} is too busy", *worker));
    std::this_thread::sleep_until(now + kLeastPoll);
  }
}

pb::ApiResponse FarmDenoiser::ask(const std::string& worker, uint32_t block, bool only_begin) {
  pb::ApiRequest request;
  *request.mutable_denoise() = request_;
  request.mutable_denoise()->set_worker(worker);
  request.mutable_denoise()->set_only_begin(only_begin);
  request.mutable_denoise()->mutable_block()->set_number(block);
  pb::ApiResponse response = farm_.ask(request);
  if (response.status() != pb::ApiResponse::OK) give_up_on(worker, response.message());
  return response;
}

// Each job starts elsewhere in the list. A failed worker's blocks are scattered over the rest.
std::optional<std::string> FarmDenoiser::worker_for(size_t turn) {
  const std::lock_guard lock(mutex_);
  const std::string& own = places_[(scramble(request_.job()) / 2 + turn) % places_.size()];
  if (!failed_.contains(own)) return own;
  for (size_t step = 0; step < places_.size(); ++step) {
    const std::string& other = places_[(scramble(turn + 1) / 2 + step) % places_.size()];
    if (!failed_.contains(other)) return other;
  }
  return std::nullopt;
}

void FarmDenoiser::give_up_on(const std::string& worker, const std::string& why) {
  const std::lock_guard lock(mutex_);
  failed_.insert(worker);
  trouble_ = why;
}

}  // namespace ferry
