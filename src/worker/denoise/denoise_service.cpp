#include "worker/denoise/denoise_service.h"

#include "protocol/denoise_blocks.h"
#include "protocol/versions.h"
#include "protocol/wire/tile_pixels.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kTasksPerDenoiser = 6;
constexpr Duration kReviewPeriod = 20ms;
// A block that nobody has asked about for this long is dropped.
constexpr Duration kAbandoned = 20s;
// The first round of reads gives up soon, and the next asks each tile's other keeper.
constexpr Duration kFirstReadTimeout = 700ms;
constexpr uint32_t kMostFailedRounds = 4;

// A gateway holds many answers at once, so each has about this much at most.
constexpr uint64_t kBytesInAnAnswer = 2 * kMegabyte;
constexpr uint64_t kMostKeptBytes = 32 * kMegabyte;
constexpr Duration kShrinkPeriod = 5s;

BlobId key_of_work(const pb::DenoiseOrder& order) {
  const pb::TileLocations& job = order.tiles();
  return BlobId::of(bytes_of(fmt::format("{} {} {}{}", job.job(), job.index().id(), job.bare_shot(),
                                         order.block().SerializeAsString())));
}

// Returns true if those are the last pieces.
bool answer_from(const pb::Response& result, uint32_t first_tile,
                 const Endpoint::Respond& respond) {
  pb::Response answer = result.pixels().empty() ? result : pb::Response();
  uint64_t bytes = 0;
  auto piece = std::ranges::lower_bound(result.pixels(), first_tile, {}, &pb::TilePixels::tile);
  for (; piece != result.pixels().end() && bytes < kBytesInAnAnswer; ++piece) {
    *answer.add_pixels() = *piece;
    bytes += piece->data().size();
  }
  respond(std::move(answer));
  return piece == result.pixels().end();
}

}  // namespace

DenoiseService::DenoiseService(const WorkerContext& context, Disk& disk, MemoryBroker& broker,
                               ReadOwnTiles read_own_tiles)
    : context_(context),
      broker_(broker),
      read_own_tiles_(std::move(read_own_tiles)),
      cache_(std::make_shared<DiskCache>(disk, "denoised", kProtocolVersion, kMostKeptBytes)) {
  if (denoisers_ == 0 && cache_->empty()) return;
  lifetime_.every(context.runtime, kShrinkPeriod, [this] {
    if (is_shrinking_ || !cache_->can_shrink()) return;
    is_shrinking_ = true;
    context_.runtime.try_in(
        Runtime::Pool::kDisk, [cache = cache_] { cache->shrink(); },
        lifetime_.guard([this](const std::string&) { is_shrinking_ = false; }));
  });
}

uint32_t DenoiseService::denoisers(const WorkerOptions& options) {
  if (!options.denoise) return 0;
  const uint64_t room = MemoryBudget(options.memory, options.threads).scene / 4 * 3;
  return static_cast<uint32_t>(
      min<uint64_t>(options.threads, room / DenoiseBlocks::kDenoiserBytes));
}

void DenoiseService::serve(const pb::DenoiseOrder& order, const Endpoint::Respond& respond) {
  if (denoisers_ == 0) throw BadInput("it lacks the denoiser, or the memory for it");
  const BlobId key = key_of_work(order);
  auto task = std::ranges::find(tasks_, key, &Task::key);
  if (task == tasks_.end()) {
    if (std::ranges::count(order.tiles().tiles(), 0, &pb::TileLocations::Tile::holders_size) > 0)
      throw BadInput("a tile has no keeper");
    const Shot shot = parse_recorded_shot(order.tiles().bare_shot(), "the shot of a block");
    const std::set<std::string> channels =
        DenoiseBlocks(shot, order.block()).plan().inputs(image_header(shot, {}));
    // The pixels are held here, and once more on their way to the denoiser or from it.
    const uint64_t bytes = 2 * channels.size() * sizeof(float) * kTileSide * kTileSide *
                           static_cast<uint64_t>(order.tiles().tiles_size());
    if (bytes + DenoiseBlocks::kDenoiserBytes > context_.budget.scene / 8 * 7)
      throw BadInput("it lacks the memory to denoise so many layers");
    // Pixels must not take the room that is needed to denoise them.
    const uint64_t to_run = running_ == 0 ? DenoiseBlocks::kDenoiserBytes : 0;
    if (tasks_.size() >= kTasksPerDenoiser * denoisers_ || !broker_.can_reserve(bytes + to_run))
      return respond({});
    broker_.reserve(bytes);
    task = tasks_.insert(tasks_.end(), Task{key, order, channels, {}, bytes});
    *task->input.mutable_block() = order.block();
    task->input.set_job(order.tiles().job());
    task->input.set_bare_shot(order.tiles().bare_shot());
    look_in_cache(*task);
  }
  task->asked_at = context_.runtime.now();
  if (order.only_begin()) {
    respond({});
  } else {
    if (task->waiting) task->waiting({});
    task->waiting = respond;
    task->first_tile = order.first_tile();
  }
  review();
}

void DenoiseService::look_in_cache(Task& task) {
  const auto read = [cache = cache_, key = task.key] {
    pb::Response kept;
    const std::optional<Bytes> bytes = cache->read(key);
    if (bytes && !kept.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) kept.Clear();
    return kept;
  };
  const auto go_on = [this, &task](Result<pb::Response> kept) {
    if (kept.value && !kept.value->pixels().empty()) task.result = std::move(kept.value);
    read_tiles(task);
    review();
  };
  context_.runtime.offload(Runtime::Pool::kDisk, read, lifetime_.guard(go_on));
}

// The copies that wait for the disk have memory of their own, so a slow disk holds up no block.
void DenoiseService::keep(const Task& task) {
  const uint64_t bytes = 2 * task.result->ByteSizeLong();
  if (task.result->pixels().empty() || !broker_.reserve(bytes)) return;
  context_.runtime.try_in(
      Runtime::Pool::kDisk,
      [cache = cache_, key = task.key, result = task.result->SerializeAsString()] {
        cache->write(key, bytes_of(result));
      },
      lifetime_.guard([this, bytes](const std::string&) { broker_.release(bytes); }));
}

void DenoiseService::read_tiles(Task& task) {
  const int wanted = task.order.tiles().tiles_size();
  if (task.failed_rounds == kMostFailedRounds)
    task.result = error_response("the keepers of some tiles do not answer");
  task.is_reading = wanted > 0 && !task.result;
  if (!task.is_reading) return;

  std::map<Address, pb::Request> requests;
  for (const pb::TileLocations::Tile& tile : task.order.tiles().tiles()) {
    const int turn = static_cast<int>(task.failed_rounds) % tile.holders_size();
    pb::ReadTiles& read = *requests[tile.holders(turn)].mutable_read_tiles();
    if (read.tiles_size() == kMaxTilesPerRequest) continue;
    read.add_tiles(tile.tile());
    read.add_samples(tile.samples());
  }
  const auto has_failed = std::make_shared<bool>(false);
  const Runtime::Task end_round = countdown(requests.size(), [this, &task, wanted, has_failed] {
    if (*has_failed || task.order.tiles().tiles_size() == wanted) ++task.failed_rounds;
    read_tiles(task);
  });
  const auto hear = lifetime_.guard([this, &task, has_failed, end_round](pb::Response response) {
    *has_failed |= !response.error().empty();
    take_tiles(task, std::move(response));
    end_round();
  });
  const Duration timeout = task.failed_rounds == 0 ? kFirstReadTimeout : kCallTimeout;
  for (auto& [keeper, request] : requests) {
    request.mutable_read_tiles()->set_job(task.input.job());
    request.mutable_read_tiles()->set_pixels_of_shot(task.input.bare_shot());
    for (const std::string& channel : task.channels)
      request.mutable_read_tiles()->add_only_channels(channel);
    if (keeper == context_.endpoint.transport().address()) {
      read_own_tiles_(request.read_tiles(), hear);
    } else {
      context_.endpoint.call(keeper, std::move(request), timeout, hear);
    }
  }
}

void DenoiseService::take_tiles(Task& task, pb::Response response) {
  auto& wanted = *task.order.mutable_tiles()->mutable_tiles();
  for (pb::TilePixels& pixels : *response.mutable_pixels()) {
    const auto tile = std::ranges::find(wanted, pixels.tile(), &pb::TileLocations::Tile::tile);
    if (tile == wanted.end() || tile->samples() != pixels.samples() ||
        !is_intact(pixels, job_number(task.input.job())))
      continue;
    wanted.erase(tile);
    *task.input.add_pixels() = std::move(pixels);
  }
}

void DenoiseService::review() {
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    advance(*task);
    if (!answer(*task)) continue;
    const uint64_t bytes = task->bytes;
    tasks_.erase(task);
    broker_.release(bytes);
  }
  if (!tasks_.empty()) next_review_.start(context_.runtime, kReviewPeriod, [this] { review(); });
}

void DenoiseService::advance(Task& task) {
  if (task.running.valid()) {
    if (task.running.wait_for(0s) != std::future_status::ready) return;
    task.result = task.running.get();
    --running_;
    broker_.release(DenoiseBlocks::kDenoiserBytes);
    keep(task);
  } else if (!task.is_reading && !task.result && running_ < denoisers_ &&
             broker_.reserve(DenoiseBlocks::kDenoiserBytes)) {
    task.running = context_.options.denoise(std::move(task.input));
    ++running_;
  }
}

bool DenoiseService::answer(Task& task) {
  const Duration since_asked = context_.runtime.now() - task.asked_at;
  if (task.waiting && task.result) {
    const Endpoint::Respond respond = std::exchange(task.waiting, nullptr);
    return answer_from(*task.result, task.first_tile, respond);
  }
  if (task.waiting && since_asked >= DenoiseBlocks::kLongestPoll) {
    task.waiting({});
    task.waiting = nullptr;
  }
  return since_asked >= kAbandoned && !task.is_reading && !task.running.valid();
}

}  // namespace ferry
