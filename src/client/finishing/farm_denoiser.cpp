#include "client/finishing/farm_denoiser.h"

#include <thread>

#include "client/jobs.h"
#include "client/side_by_side.h"
#include "protocol/wire/tile_pixels.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Clock = FarmClient::Clock;

// A block mostly waits for the round trips of a busy machine.
constexpr size_t kLanes = 48;
// A smaller block would be nearly all surroundings.
constexpr uint32_t kLeastSide = 3;
// Blocks begin once so few tiles are left for each denoiser. Any earlier, they would only take
// cores and memory from the tracing.
constexpr size_t kLastTilesForADenoiser = 4;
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
  std::set<std::pair<uint32_t, std::string>> by_rank;
  for (const pb::WorkerInfo& worker : info.workers()) {
    if (!worker.up() || worker.slow() || worker.draining()) continue;
    for (uint32_t rank = 0; rank < min(worker.denoisers(), 1024U); ++rank)
      by_rank.emplace(rank, worker.name());
  }
  for (const auto& [rank, name] : by_rank) places_.push_back(name);
}

DenoisedImage& FarmDenoiser::prepare(ImageAssembler& plain, const pb::Denoising& denoising,
                                     const std::filesystem::path& path, bool streams) {
  const Shot& shot = plain.shot();
  pb::DenoiseBlock& terms = *request_.mutable_block();
  *terms.mutable_denoising() = denoising;
  terms.set_side(choose_side(shot, DenoisePlan::of(shot, denoising)));
  DenoisedImage& image = image_.emplace(plain.image(), DenoiseBlocks(shot, terms), path, streams);
  for (uint32_t block = 0; block < image.blocks().count(); ++block)
    missing_.push_back(image.blocks().tiles_of(block));
  plain.on_final_tile = std::bind_front(&DenoisedImage::add_plain, &image);
  return image;
}

// The least that lets all the blocks be denoised at once. A small image stays whole.
uint32_t FarmDenoiser::choose_side(const Shot& shot, const DenoisePlan& plan) const {
  const auto count = [&](uint32_t side) { return DenoiseBlocks(shot, plan, side).count(); };
  uint32_t side = DenoiseBlocks::most_side(shot, plan);
  if (count(side) == 1) return side;
  while (side > kLeastSide && count(side - 1) <= places_.size()) --side;
  return side;
}

std::optional<std::string> FarmDenoiser::fetch(const pb::JobInfo& job,
                                               const std::function<void()>& fetch_plain) {
  request_.set_job(job.job());
  auto dealing = std::async(std::launch::async, [&] { return deal(job); });
  try {
    fetch_plain();
  } catch (...) {
    is_abandoned_ = true;
    throw;
  }
  return dealing.get();
}

std::optional<std::string> FarmDenoiser::deal(const pb::JobInfo& job) {
  await_last_tiles(job);
  const auto blocks_left = [&] {
    std::vector<uint32_t> left;
    for (uint32_t block = 0; block < missing_.size(); ++block) {
      if (!missing_[block].empty()) left.push_back(block);
    }
    return left;
  };
  std::vector<uint32_t> left = blocks_left();
  for (int vain_rounds = 0; vain_rounds < kMostVainRounds && !is_abandoned_; find_workers()) {
    if (has_workers()) run_round(left);
    const size_t before = left.size();
    left = blocks_left();
    if (left.size() == before) ++vain_rounds;
    if (!left.empty()) continue;
    check_is_the_same_job(job, look_up_job(farm_, job.job()));
    return std::nullopt;
  }
  return trouble_;
}

// Only the blocks that a round begins with are begun here. Later ones could fill a worker's places
// with results that nobody fetches yet.
void FarmDenoiser::await_last_tiles(pb::JobInfo job) {
  bool has_looked_at_workers = false;
  for (; !is_abandoned_; job = await_news(farm_, job)) {
    check_not_abandoned(job);
    const auto left =
        static_cast<size_t>(job.counts_size() - std::ranges::count(job.counts(), job.samples()));
    if (job.state() == pb::JobInfo::DONE || job.awaits_store()) break;
    if (job.counts().empty() || left > kLastTilesForADenoiser * places_.size()) continue;
    if (!has_looked_at_workers) find_workers();
    has_looked_at_workers = true;
    const auto is_final = [&](uint32_t tile) {
      return std::cmp_less(tile, job.counts_size()) &&
             job.counts(static_cast<int>(tile)) == job.samples();
    };
    std::vector<uint32_t> ready;
    for (uint32_t block = 0; block < min(missing_.size(), 2 * places_.size()); ++block) {
      if (!begun_.contains(block) &&
          std::ranges::all_of(image_->blocks().tiles_read_by(block), is_final))
        ready.push_back(block);
    }
    for (const uint32_t block : ready) begun_.emplace(block, begun_.size());
    side_by_side(ready.size(), kLanes, [&](size_t i) { begin(ready[i]); });
  }
  if (!has_looked_at_workers || !failed_.empty()) {
    find_workers();
    begun_.clear();
  }
}

// Each denoiser has one block in hand and one waiting, however few lanes there are to fetch them.
void FarmDenoiser::run_round(std::vector<uint32_t> blocks) {
  // Those that began first are ready first, and the client writes them while the rest are denoised.
  std::ranges::stable_sort(blocks, {}, [&](uint32_t block) {
    return begun_.contains(block) ? begun_.at(block) : begun_.size();
  });
  const size_t ahead = 2 * places_.size();
  // No block is begun during its fetch or after it. Its worker would hold a place for it in vain.
  std::vector<std::once_flag> beginnings(blocks.size());
  const auto begin_turn = [&](size_t turn) {
    if (turn < blocks.size() && !begun_.contains(blocks[turn]))
      std::call_once(beginnings[turn], [&] { begin(blocks[turn]); });
  };
  side_by_side(min(ahead, blocks.size()), kLanes, begin_turn);
  side_by_side(blocks.size(), min(kLanes, ahead), [&](size_t turn) {
    std::call_once(beginnings[turn], [] {});
    fetch_block(blocks[turn]);
    begin_turn(turn + ahead);
  });
  begun_.clear();
}

void FarmDenoiser::begin(uint32_t block) {
  if (const std::optional<std::string> worker = worker_for(block)) ask(*worker, block, true);
}

// It returns without the block only if every worker has failed.
void FarmDenoiser::fetch_block(uint32_t block) {
  std::vector<uint32_t>& missing = missing_[block];
  std::map<std::string, Clock::time_point> first_asked;
  while (const std::optional<std::string> worker = worker_for(block)) {
    const Clock::time_point now = Clock::now();
    const size_t before = missing.size();
    const pb::ApiResponse response = ask(*worker, block, false);
    for (const pb::TilePixels& piece : response.pixels()) {
      if (is_intact(piece, request_.job()) && std::erase(missing, piece.tile()) > 0)
        image_->add_piece(block, piece.tile(), bytes_of(piece.data()));
    }
    if (missing.empty()) return;
    if (missing.size() < before) continue;
    if (now - first_asked.try_emplace(*worker, now).first->second > kLongestBlock)
      give_up_on(*worker, fmt::format("worker {} is too busy", *worker));
    std::this_thread::sleep_until(now + kLeastPoll);
  }
}

pb::ApiResponse FarmDenoiser::ask(const std::string& worker, uint32_t block, bool only_begin) {
  pb::ApiRequest request;
  pb::DenoiseRequest& denoise = *request.mutable_denoise() = request_;
  denoise.set_worker(worker);
  denoise.set_only_begin(only_begin);
  if (!only_begin) denoise.set_first_tile(missing_[block].front());
  denoise.mutable_block()->set_number(block);
  pb::ApiResponse response = farm_.ask(request);
  if (response.status() != pb::ApiResponse::OK) give_up_on(worker, response.message());
  return response;
}

// Each job starts elsewhere in the list. A failed worker's blocks are scattered over the rest.
std::optional<std::string> FarmDenoiser::worker_for(uint32_t block) {
  const std::lock_guard lock(mutex_);
  if (is_abandoned_) return std::nullopt;
  const std::string& own = places_[(scramble(request_.job()) / 2 + block) % places_.size()];
  if (!failed_.contains(own)) return own;
  for (size_t step = 0; step < places_.size(); ++step) {
    const std::string& other = places_[(scramble(block + 1) / 2 + step) % places_.size()];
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
