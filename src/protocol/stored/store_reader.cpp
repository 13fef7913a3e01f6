#include "protocol/stored/store_reader.h"

#include "protocol/wire/blob_transfer.h"
#include "protocol/wire/developing.h"
#include "store/blob_store.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

using Status = ObjectStore::Status;

// What seems missing or damaged is read again before it is doubted.
constexpr uint32_t kReadAttempts = 4;
constexpr Duration kFirstReadPause = 50ms;

// Returns nothing if a state is damaged. `tiles` are those that the bytes have.
std::optional<pb::Response> answer_from(ByteView bytes, std::span<const Pack::Tile> tiles,
                                        const pb::ReadTiles& request) {
  std::vector<TileStore::State> states;
  for (ByteReader reader(bytes); const Pack::Tile& tile : tiles) {
    const ByteView state = reader.take(tile.bytes);
    const auto asked = std::ranges::find(request.tiles(), tile.tile);
    if (asked == request.tiles().end()) continue;
    const uint32_t samples = request.samples(static_cast<int>(asked - request.tiles().begin()));
    if (check_tile_state(state) != TileStateName{request.job(), tile.tile, samples})
      return std::nullopt;
    states.push_back(std::make_shared<const Bytes>(state.begin(), state.end()));
  }
  return develop_states(states, request);
}

}  // namespace

void StoreReader::serve(const Address& address, pb::Request request, Endpoint::Respond respond) {
  waiting_.push_back(std::make_shared<Call>(
      Call{address, std::move(request), std::move(respond), runtime_.now()}));
  next_start_.start(runtime_, {}, [this] { start_waiting(); });
}

// Their callers have given up, or soon will, so the store would serve them in vain.
void StoreReader::drop_the_timed_out() {
  while (!waiting_.empty() &&
         runtime_.now() - std::max(waiting_.front()->made_at, last_success_) >= kSlowCallTimeout) {
    const Shared call = std::move(waiting_.front());
    waiting_.pop_front();
    if (call->may_be_hedged) call->respond(error_response("the store did not answer in time"));
  }
}

void StoreReader::start_waiting() {
  drop_the_timed_out();
  const auto window = static_cast<size_t>(window_.size(runtime_.now()));
  while (!waiting_.empty() && in_the_window_ < window && under_way_ < kMostCalls) {
    const Shared call = std::move(waiting_.front());
    waiting_.pop_front();
    ++under_way_;
    ++in_the_window_;
    call->fills_the_window = true;
    call->started_at = runtime_.now();
    attempt(call);
    hedge_later(call);
  }
}

void StoreReader::leave_the_window(Call& call) {
  if (call.fills_the_window) --in_the_window_;
  call.fills_the_window = false;
}

// A call may hang until its deadline while others are answered at once. The first answer counts.
// But if all calls are slow, a second would only lengthen the store's queue.
void StoreReader::hedge_later(const Shared& call) {
  const Duration patience = std::max(kCallTimeout, 3 * last_call_time_);
  runtime_.after(patience, [this, unfinished = std::weak_ptr(call)] {
    const Shared slow = unfinished.lock();
    if (!slow || !slow->fills_the_window) return;
    // A node's first calls also wait for the marker, behind those of every other new node.
    if (last_success_ == Instant{} && runtime_.now() - slow->started_at < kSlowCallTimeout)
      return hedge_later(slow);
    leave_the_window(*slow);
    if (slow->may_be_hedged) {
      slow->may_be_hedged = false;
      waiting_.push_front(std::make_shared<Call>(*slow));
    }
    start_waiting();
  });
}

void StoreReader::attempt(const Shared& call) {
  const pb::Request& request = call->request;
  const std::string key = key_at(call->address);
  call->response.Clear();
  if (request.has_doubt_stored()) {
    doubt(call->address);
    return finish(call, {});
  }
  if (const auto pack = StoreKeys::pack_at(key);
      pack && request.read_tiles().tiles_size() == request.read_tiles().samples_size())
    return read_tiles(call, *pack);
  const StoredBlob blob = StoreKeys::part_at(key).value_or(StoreKeys::Part{}).blob;
  uint64_t offset = request.read_range().offset();
  uint64_t bytes = bytes_in(request.read_range(), blob.bytes);
  if (request.has_read_blob()) {
    // A reader that is wrong about the size would take a sound blob for damaged.
    if (request.read_blob().blob().bytes() != blob.bytes)
      return finish(call,
                    error_response(fmt::format("blob {} has {} bytes", blob.id.hex(), blob.bytes)));
    offset = request.read_blob().offset();
    bytes = bytes_in(request.read_blob());
  }
  if (offset > blob.bytes || bytes > min(kBlobChunkBytes, blob.bytes - offset))
    return finish(call, error_response(fmt::format("blob {} has no such range", blob.id.hex())));
  read_range(call, blob, offset, offset + bytes);
}

void StoreReader::read_range(const Shared& call, const StoredBlob& blob, uint64_t offset,
                             uint64_t end) {
  if (offset == end) return finish(call, std::move(call->response));
  const uint64_t part = offset / StoredBlob::kPartBytes;
  const uint64_t next = min(end, (part + 1) * StoredBlob::kPartBytes);
  store_.get(StoreKeys::around(key_at(call->address)).of(blob, part),
             ObjectStore::Range{offset % StoredBlob::kPartBytes, next - offset},
             [=, this](const ObjectStore::Answer& answer) {
               if (!answer.ok()) return fail(call, answer);
               call->was_repeated |= answer.was_repeated;
               call->response.mutable_data()->append(text_of(answer.bytes));
               read_range(call, blob, next, end);
             });
}

void StoreReader::read_tiles(const Shared& call, const Pack& pack) {
  const auto is_asked_for = [&](const Pack::Tile& tile) {
    return std::ranges::count(call->request.read_tiles().tiles(), tile.tile) > 0;
  };
  const auto first = std::ranges::find_if(pack.tiles, is_asked_for);
  if (first == pack.tiles.end()) return finish(call, {});
  const Pack before{pack.job, {pack.tiles.begin(), first}};
  const Pack read{
      pack.job, {first, std::find_if(pack.tiles.rbegin(), pack.tiles.rend(), is_asked_for).base()}};

  const auto conclude = [this, call](Result<std::optional<pb::Response>> result) {
    if (!result.value) return finish(call, error_response(result.error));
    if (!*result.value) return fail(call, {Status::kMissing, "a tile's state is damaged"});
    finish(call, std::move(**result.value));
  };
  store_.get(key_at(call->address), ObjectStore::Range{before.bytes(), read.bytes()},
             [=, this](ObjectStore::Answer answer) {
               if (!answer.ok()) return fail(call, answer);
               call->was_repeated |= answer.was_repeated;
               runtime_.offload(
                   Runtime::Pool::kDisk,
                   [bytes = std::move(answer.bytes), read, request = call->request.read_tiles()] {
                     return answer_from(bytes, read.tiles, request);
                   },
                   conclude);
             });
}

void StoreReader::fail(const Shared& call, const ObjectStore::Answer& answer) {
  if (++call->failures < kReadAttempts && answer.status == Status::kMissing &&
      runtime_.now() - call->made_at < kSlowCallTimeout)
    return runtime_.after(backed_off(kFirstReadPause, call->failures - 1),
                          [this, call] { attempt(call); });
  if (answer.status == Status::kMissing) doubt(call->address);
  if (const auto part = StoreKeys::part_at(key_at(call->address));
      part && answer.status == Status::kMissing)
    return finish(call, error_response(damaged_on_arrival(part->blob.id)));
  finish(call, error_response("the store: " + answer.error));
}

void StoreReader::doubt(const Address& address) {
  store_.note_damage(key_at(address));
  on_doubt_(address);
}

void StoreReader::finish(const Shared& call, pb::Response response) {
  const bool is_in_time = runtime_.now() - call->started_at < store_.prompt_time();
  window_.hear_of_one(is_in_time && call->failures == 0 && !call->was_repeated, under_way_,
                      runtime_.now());
  if (response.error().empty() && !call->request.has_doubt_stored()) {
    drop_the_timed_out();
    last_success_ = runtime_.now();
    last_call_time_ = runtime_.now() - call->started_at;
  }
  --under_way_;
  leave_the_window(*call);
  next_start_.start(runtime_, {}, [this] { start_waiting(); });
  call->respond(std::move(response));
}

}  // namespace ferry
