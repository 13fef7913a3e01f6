#include "simulator/network.h"

#include <algorithm>

#include "base/math/math.h"

namespace ferry::simulator {
namespace {

constexpr Duration kRedialPause = 100ms;
constexpr Duration kRetransmission = 200ms;
constexpr Time kOnTheWire = Time::max();
constexpr float kLossesThatBreak = 0.1f;
constexpr float kLossesThatGarble = 0.02f;

Address host_of(const Address& address) { return address.substr(0, address.find(':')); }

}  // namespace

bool Network::is_open(const Address& from, const Address& to) const {
  const Address sender = host_of(from);
  const Address receiver = host_of(to);
  return !powered_off.contains(receiver) && std::ranges::none_of(cuts, [&](const auto& entry) {
    return entry.second.from.contains(sender) && entry.second.to.contains(receiver);
  });
}

// One connection. It outlives its sender for as long as it has something to deliver.
class SimulatedTransport::Link : public std::enable_shared_from_this<Link> {
 public:
  Link(SimulatedTransport& sender, Address to, Time opens)
      : timeline_(sender.timeline_),
        network_(sender.network_),
        sender_(&sender),
        from_(sender.address_),
        to_(std::move(to)),
        random_(timeline_.timing_stream(fmt::format("link from {} to {}", from_, to_))),
        wire_free_(opens + 2 * network_.latency) {}

  size_t backlog() const { return bytes_ - min<size_t>(bytes_, network_.socket_bytes); }
  bool leads_to(uint64_t life) const { return receiver_life_ == life; }

  LinkSample sample() {
    const Duration wait = messages_.empty() ? Duration{} : timeline_.now() - messages_.front().sent;
    const bool waits = wait >= LinkSample::kLeastWait && unread_ <= network_.socket_bytes;
    return {to_, waits ? wait : Duration{}, std::exchange(unsampled_, 0)};
  }

  void add(Bytes message) {
    const size_t size = network_.modelled_size ? network_.modelled_size(message) : message.size();
    sender_->process_.handle_message(size);
    if (network_.make_wire) return add_to_wire(std::move(message), size);
    wire_free_ = std::max(wire_free_, timeline_.now()) +
                 Duration(size * 1'000'000 / network_.bytes_per_second);
    if (const auto slow = network_.slow_lines.find(to_); slow != network_.slow_lines.end()) {
      // The line is shared fairly, so a small message does not wait for others' large ones.
      Network::SlowLine& line = slow->second;
      const Duration alone(size * 1'000'000 / line.bytes_per_second);
      line.free_at = std::max(line.free_at, timeline_.now()) + alone;
      wire_free_ = std::clamp(line.free_at, wire_free_ + alone, wire_free_ + 4 * alone);
    }
    set_bytes(bytes_ + message.size());
    messages_.push_back({wire_free_ + random_.between(network_.latency / 2, 2 * network_.latency),
                         std::move(message), size, timeline_.now()});
    if (messages_.size() == 1) carry_at(messages_.front().due);
  }

  // Called when the sender closes the link. Some of what the socket held is already on its way.
  void abandon() {
    if (wire_) messages_.clear();
    wire_.reset();
    size_t kept = 0;
    for (size_t bytes = 0; kept < messages_.size() && random_.chance(0.7f); ++kept) {
      bytes += messages_[kept].bytes.size();
      if (bytes > network_.socket_bytes) break;
      messages_[kept].due += random_.spread(100us, 2 * kRetransmission);
    }
    messages_.resize(kept);
    set_bytes(0);
    sender_ = nullptr;
  }

  void fail() {
    if (sender_ == nullptr) return messages_.clear();
    for (const Message& message : messages_) count_if_late(message);
    ++(receiver_life_ ? sender_->troubles_.broken_links : sender_->troubles_.failed_dials);
    sender_->fail(to_);
  }

 private:
  struct Message {
    Time due;
    Bytes bytes;
    size_t modelled_size = 0;
    Time sent;
  };

  void add_to_wire(Bytes message, size_t size) {
    if (!wire_) {
      const auto on_stalled = [this] {
        timeline_.after({}, [self = shared_from_this()] { self->fail(); });
      };
      wire_ = network_.make_wire(from_, to_, {[this] { note_arrival(); }, on_stalled});
    }
    set_bytes(bytes_ + message.size());
    messages_.push_back({kOnTheWire, std::move(message), size, timeline_.now()});
    wire_->send(size);
  }

  void note_arrival() {
    const auto oldest = std::ranges::find(messages_, kOnTheWire, &Message::due);
    oldest->due = timeline_.now();
    if (oldest == messages_.begin()) carry_at(oldest->due);
  }

  void count_if_late(const Message& message) {
    if (sender_ != nullptr && timeline_.now() - message.sent > LinkTroubles::kLate)
      ++sender_->troubles_.late_messages;
  }

  void set_bytes(size_t bytes) {
    if (sender_ == nullptr) return;
    sender_->backlog_ -= backlog();
    bytes_ = bytes;
    sender_->backlog_ += backlog();
  }

  void carry_at(Time time) {
    if (time == kOnTheWire) return;
    timeline_.after(time - timeline_.now(), [self = shared_from_this()] { self->carry(); });
  }

  void stall() {
    if (!stalled_since_) stalled_since_ = timeline_.now();
    if (timeline_.now() - *stalled_since_ >= Wire::kPatience) fail();
    carry_at(timeline_.now() + kRetransmission);
  }

  void carry() {
    if (messages_.empty()) return;
    if (messages_.front().due > timeline_.now()) return carry_at(messages_.front().due);
    if (!network_.is_open(from_, to_)) return stall();
    const auto narrow = network_.narrow_links.find({from_, to_});
    if (narrow != network_.narrow_links.end() && messages_.front().bytes.size() > narrow->second)
      return stall();
    if (network_.resetting.contains(from_)) return refuse();
    const auto listener = network_.listeners.find(to_);
    if (listener == network_.listeners.end()) return refuse();
    SimulatedTransport& receiver = *listener->second;
    if (receiver_life_.value_or(receiver.life_) != receiver.life_) return refuse();
    receiver_life_ = receiver.life_;

    if (!receiver.process_.is_paused()) unread_ = 0;
    if (unread_ > network_.socket_bytes) return stall();
    if (network_.loss > 0 && random_.chance(network_.loss)) {
      if (random_.chance(kLossesThatBreak)) fail();
      if (!random_.chance(kLossesThatGarble) || messages_.empty()) return stall();
      random_.one_of(messages_.front().bytes) ^= 0x10;
    }
    deliver(receiver);
  }

  void refuse() {
    messages_.clear();
    fail();
  }

  void deliver(SimulatedTransport& receiver) {
    count_if_late(messages_.front());
    Bytes message = std::move(messages_.front().bytes);
    const size_t size = messages_.front().modelled_size;
    messages_.pop_front();
    set_bytes(bytes_ - message.size());
    unread_ += message.size();
    unsampled_ += size;
    stalled_since_.reset();
    if (!messages_.empty()) carry_at(messages_.front().due);
    if (network_.meddler) network_.meddler(message);
    timeline_.add_to_trace(hash_bytes(message));
    receiver.process_.run([&receiver, size, message = std::move(message)] {
      receiver.process_.handle_message(size);
      receiver.handlers_.on_message(message);
    });
  }

  Timeline& timeline_;
  Network& network_;
  SimulatedTransport* sender_;
  const Address from_;
  const Address to_;
  RandomStream random_;
  std::optional<uint64_t> receiver_life_;
  std::deque<Message> messages_;
  size_t bytes_ = 0;
  size_t unread_ = 0;  // By a receiver that is paused.
  uint64_t unsampled_ = 0;
  Time wire_free_;
  std::unique_ptr<Wire> wire_;
  std::optional<Time> stalled_since_;
};

SimulatedTransport::SimulatedTransport(Timeline& timeline, Network& network, Process& process,
                                       Address address)
    : timeline_(timeline),
      network_(network),
      process_(process),
      address_(std::move(address)),
      random_(timeline.timing_stream("transport of " + address_)),
      life_(random_.bits()) {}

SimulatedTransport::~SimulatedTransport() {
  network_.listeners.erase(address_);
  for (const auto& entry : links_) entry.second->abandon();
  if (network_.powered_off.contains(host_of(address_))) return;
  for (const auto& [peer, transport] : network_.listeners) {
    const auto link = transport->links_.find(address_);
    if (link == transport->links_.end() || !link->second->leads_to(life_)) continue;
    if (network_.is_open(peer, address_))
      timeline_.after(network_.latency, [reset = link->second] { reset->fail(); });
  }
}

void SimulatedTransport::listen(Handlers handlers) {
  handlers_ = std::move(handlers);
  network_.listeners[address_] = this;
}

void SimulatedTransport::send(const Address& to, Bytes message) {
  FERRY_ASSERT(!message.empty() && message.size() <= kMaxMessageBytes);
  std::shared_ptr<Link>& link = links_[to];
  if (!link) {
    const auto failed = failed_at_.extract(to);
    const Time opens = failed ? failed.mapped() + kRedialPause : Time{};
    link = std::make_shared<Link>(*this, to, std::max(opens, timeline_.now()));
  }
  link->add(std::move(message));
}

void SimulatedTransport::disconnect(const Address& to) {
  if (const auto link = links_.extract(to)) link.mapped()->abandon();
}

void SimulatedTransport::probe(const Address& to, std::function<void(bool)> done) {
  const bool is_answered =
      network_.is_open(address_, to) && !(network_.loss > 0 && random_.chance(network_.loss / 16));
  const bool is_there = is_answered && network_.listeners.contains(to);
  process_.post(is_answered ? 2 * network_.latency : Duration(kProbeTime),
                [is_there, done = std::move(done)] { done(is_there); });
}

size_t SimulatedTransport::backlog(const Address& to) const {
  const auto link = links_.find(to);
  return link == links_.end() ? 0 : link->second->backlog();
}

std::vector<LinkSample> SimulatedTransport::sample_links() {
  std::vector<LinkSample> samples;
  for (const auto& entry : links_) {
    LinkSample link = entry.second->sample();
    if (link.wait > Duration{} || link.bytes > 0) samples.push_back(std::move(link));
  }
  return samples;
}

void SimulatedTransport::fail(const Address& to) {
  disconnect(to);
  failed_at_[to] = timeline_.now();
  process_.post({}, [this, to] { handlers_.on_broken(to); });
}

}  // namespace ferry::simulator
