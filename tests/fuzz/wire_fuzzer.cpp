// A farm takes a push and renders a job while its messages are tampered with, under right
// checksums. An input is a list of lies. Since each starts from a message that its receiver is
// waiting for, it gets past the checks of terms, sessions and tickets, which made-up bytes never
// would.

#include <fmt/format.h>

#include "fuzz/fuzzer.h"
#include "fuzz/small_farm.h"
#include "fuzz/tampering.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

constexpr uint8_t kBatchTopics = 64;  // A batch holds many kinds of thing.

struct Lie {
  uint8_t topic;
  uint8_t repeats;  // It is told in this many more of the topic's messages.
  uint16_t first;
  Tampering tampering;
};

// A message without its checksum.
struct Opened {
  explicit Opened(ByteView message)
      : payload(text_of(message.first(message.size() - sizeof(uint64_t) - 1))),
        kind(message[payload.size()]),
        is_envelope(kind == 0 && envelope.ParseFromString(payload)) {}

  // Rare topics are lied about as often as common ones.
  std::string topic() const {
    if (!is_envelope) return "batch";
    const pb::Response& response = envelope.response();
    return fmt::format("{} {} {}{}{}{}{}{}{}", envelope.body_case(), envelope.request().call_case(),
                       envelope.plan().jobs().empty() && envelope.heartbeat().jobs().empty(),
                       envelope.plan().scenes().empty() && envelope.heartbeat().scenes().empty(),
                       response.data().empty(), response.sources().empty(),
                       response.pieces().empty(), response.has_gateway(),
                       response.pixels().empty() && response.proofs().empty());
  }

  void tamper(const Tampering& tampering) {
    if (!is_envelope) return tampering.apply_to(payload);
    tampering.apply_to(envelope);
    if (std::string state = envelope.tile_state(); state.size() > sizeof(uint64_t)) {
      state.resize(state.size() - sizeof(uint64_t));
      envelope.set_tile_state(std::string(text_of(with_checksum(copy_of(state)))));
    }
    payload = envelope.SerializeAsString();
  }

  Bytes sealed() const { return with_checksum(copy_of(payload + static_cast<char>(kind))); }

  static Bytes with_checksum(Bytes body) {
    put(body, hash_bytes(body));
    return body;
  }

  pb::Envelope envelope;
  std::string payload;
  uint8_t kind;
  bool is_envelope;
};

using Census = std::map<std::string, uint32_t>;

pb::JobInfo render(const simulator::Network::Meddler& meddler, Duration patience) {
  SmallFarm farm(meddler);
  farm.push(sound_specimen());
  const uint32_t job = farm.submit(sound_specimen()).job().job();
  pb::JobInfo info = farm.await_end(job, patience).job();
  farm.wipe_a_worker();
  farm.pass(1s);
  farm.inspect(job);
  return info;
}

// How many messages of each topic there are when nobody lies.
const Census& honest_census() {
  static const Census census = [] {
    Census counts;
    const pb::JobInfo job =
        render([&](Bytes& message) { ++counts[Opened(message).topic()]; }, 10min);
    FERRY_ASSERT(job.state() == pb::JobInfo::DONE && counts.contains("batch"));
    return counts;
  }();
  return census;
}

void attempt(ByteView input) {
  const Census& honest = honest_census();
  std::multimap<std::string, Lie> lies;
  for (ByteReader reader(input); reader.rest().size() >= sizeof(Lie);) {
    Lie lie = reader.get<Lie>();
    const auto& [topic, count] = lie.topic < kBatchTopics
                                     ? *honest.find("batch")
                                     : *std::next(honest.begin(), lie.topic % std::ssize(honest));
    lie.first %= count;
    lies.emplace(topic, lie);
  }
  Census seen;
  const auto meddle = [&](Bytes& message) {
    Opened opened(message);
    const std::string topic = opened.topic();
    const uint32_t number = seen[topic]++;
    for (auto [lie, end] = lies.equal_range(topic); lie != end; ++lie) {
      if (number - lie->second.first > lie->second.repeats) continue;
      opened.tamper(lie->second.tampering);
      message = opened.sealed();
    }
  };
  render(meddle, 4s);
}

// A run is slow, and most lies are harmless, so each run tries several. But they must not pile up,
// or no run would get as far as the frame.
void mutate(Bytes& input, Random& random) {
  const Bytes old = std::exchange(input, {});
  for (ByteReader reader(old); reader.rest().size() >= sizeof(Lie);) {
    if (const Lie lie = reader.get<Lie>(); random.chance(0.3f)) put(input, lie);
  }
  for (uint32_t left = 1 + random.below(12); left > 0; --left) {
    put(input, Lie{static_cast<uint8_t>(random.bits()),
                   static_cast<uint8_t>(random.chance(0.7f) ? 0 : random.bits()),
                   static_cast<uint16_t>(random.bits()), Tampering::draw(random)});
  }
}

}  // namespace

const Target kTarget{attempt, [] { return std::vector<Bytes>{Bytes(1)}; }, mutate};

}  // namespace ferry::fuzz
