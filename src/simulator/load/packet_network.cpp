#include "simulator/load/packet_network.h"

#include "base/math/math.h"

#include "base/x.h"
namespace ferry::simulator {
namespace {

// Linux's.
constexpr double kFirstFlightPackets = 10;
constexpr Duration kLeastTimeout = 200ms;

}  // namespace

class PacketNetwork::Connection final : public Wire {
 public:
  Connection(PacketNetwork& network, Node& from, Node& to, Handlers handlers)
      : network_(network),
        timeline_(network.timeline_),
        from_(from),
        to_(to),
        handlers_(std::move(handlers)),
        window_(to.sizes.incoming.buffer_bytes),
        largest_window_(window_) {
    resume_after(4 * network.latency_ + queueing());  // The handshakes of TCP and TLS.
  }
  ~Connection() override { to_.growth -= growth_; }

  void send(size_t bytes) override {
    ends_.push_back(written_ += bytes);
    transmit();
  }

 private:
  uint64_t packet_bytes() const {
    const auto mtu = static_cast<int>(network_.costs_.mtu);
    const int allowed = std::min({mtu, from_.sizes.outgoing.packet_bytes.value_or(mtu),
                                  to_.sizes.incoming.packet_bytes.value_or(mtu)});
    return min<uint64_t>(allowed, window_ / 2);
  }

  bool is_local() const { return from_.port == to_.port; }
  Duration queueing() const {
    return is_local() ? Duration{} : network_.wait_at(*from_.port) + network_.wait_at(*to_.port);
  }

  void transmit() {
    const uint64_t packet = packet_bytes();
    const uint64_t most = std::min({window_, static_cast<uint64_t>(allowed_packets_) * packet,
                                    uint64_t{2} * from_.sizes.outgoing.buffer_bytes});
    const uint64_t room = most - min(most, sent_ - acknowledged_);
    const uint64_t wanted = written_ - sent_ <= room ? written_ - sent_ : room / packet * packet;
    if (is_waiting_ || wanted == 0) return;

    Flight flight{wanted, packet, timeline_.now()};
    if (!is_local()) {
      network_.pass(*from_.port, flight);
      network_.pass(*to_.port, flight);
      network_.counts_.bytes += flight.bytes;
      network_.counts_.packets += divide_up(flight.bytes, packet);
    }
    last_arrival_ = std::max(last_arrival_, flight.time + network_.latency_);
    const Duration journey = last_arrival_ - timeline_.now();
    if (flight.bytes > 0) {
      stalled_since_.reset();
      timeouts_ = 0;
      timeline_.after(journey,
                      lifetime_.guard([this, end = sent_ += flight.bytes] { arrive(end); }));
    }
    if (flight.bytes < wanted) recover(2 * journey);
  }

  // While acknowledgements come, a loss shows within two round trips. Otherwise only a timer finds
  // it, which doubles each time.
  void recover(Duration round_trip) {
    threshold_ = max(allowed_packets_ / 2, 2.0);
    if (sent_ > acknowledged_) {
      allowed_packets_ = threshold_;
      return resume_after(2 * round_trip);
    }
    allowed_packets_ = 1;
    if (!stalled_since_) stalled_since_ = timeline_.now();
    const Duration timeout = (kLeastTimeout + round_trip) * (1 << timeouts_++);
    const Duration patience = *stalled_since_ + kPatience - timeline_.now();
    if (timeout < patience) return resume_after(timeout);
    is_waiting_ = true;
    timeline_.after(patience, lifetime_.guard(handlers_.on_stalled));
  }

  void resume_after(Duration time) {
    is_waiting_ = true;
    timeline_.after(time, lifetime_.guard([this] {
      is_waiting_ = false;
      transmit();
    }));
  }

  void arrive(uint64_t end) {
    const uint64_t bytes = end - std::exchange(arrived_, end);
    timeline_.after(network_.latency_ + queueing(),
                    lifetime_.guard([this, end, bytes] { acknowledge(end, bytes); }));
    for (; !ends_.empty() && ends_.front() <= end; ends_.pop_front()) handlers_.on_arrival();
  }

  void acknowledge(uint64_t end, uint64_t bytes) {
    acknowledged_ = max(acknowledged_, end);
    const auto packets = static_cast<double>(divide_up(bytes, packet_bytes()));
    allowed_packets_ += allowed_packets_ < threshold_ ? packets : packets / allowed_packets_;
    open_window(bytes);
    allowed_packets_ =
        min(allowed_packets_,
            max(kFirstFlightPackets, 2.0 * static_cast<double>(window_ / packet_bytes())));
    transmit();
  }

  // Linux widens a window by twice what has arrived, as far as the buffer allows.
  void open_window(uint64_t bytes) {
    window_ = min(window_ + 2 * bytes, largest_window_);
    const LinkSizes& sizes = to_.sizes;
    if (growth_ == sizes.growth() || !sizes.lets_grow(bytes, to_.growth)) return;
    to_.growth += growth_ = sizes.growth();
    largest_window_ = min(sizes.grown_bytes, LinkSizes::kUnscaledWindow);
  }

  PacketNetwork& network_;
  Timeline& timeline_;
  Node& from_;
  Node& to_;
  const Handlers handlers_;
  std::deque<uint64_t> ends_;  // Of the messages that have not arrived.
  uint64_t written_ = 0;
  uint64_t sent_ = 0;
  uint64_t arrived_ = 0;
  uint64_t acknowledged_ = 0;
  Time last_arrival_{};
  uint64_t window_;
  uint64_t largest_window_;
  size_t growth_ = 0;
  double allowed_packets_ = kFirstFlightPackets;  // The congestion window, as in Reno.
  double threshold_ = kInfinity;
  bool is_waiting_ = false;
  uint32_t timeouts_ = 0;
  std::optional<Time> stalled_since_;
  Lifetime lifetime_;
};

void PacketNetwork::add_node(const Address& address, const std::string& machine,
                             const LinkSizes& sizes) {
  nodes_[address] = {&ports_[machine], sizes};
}

std::unique_ptr<Wire> PacketNetwork::connect(const Address& from, const Address& to,
                                             Wire::Handlers handlers) {
  return std::make_unique<Connection>(*this, nodes_.at(from), nodes_.at(to), std::move(handlers));
}

Duration PacketNetwork::wait_at(const Port& port) const {
  if (port.queue.empty()) return {};
  return std::max(Duration{}, port.queue.back().first - timeline_.now());
}

void PacketNetwork::pass(Port& port, Flight& flight) {
  for (; !port.queue.empty() && port.queue.front().first <= timeline_.now(); port.queue.pop_front())
    port.queued_packets -= port.queue.front().second;
  const auto offered = static_cast<uint32_t>(divide_up(flight.bytes, flight.packet_bytes));
  const uint32_t packets = min(offered, costs_.queued_packets - port.queued_packets);
  counts_.dropped_packets += offered - packets;
  flight.bytes = min(flight.bytes, packets * flight.packet_bytes);
  if (packets == 0) return;
  const double kilobytes = static_cast<double>(flight.bytes) / kKilobyte;
  const Duration work(std::llround(port.slowness * (packets * costs_.packet_microseconds +
                                                    kilobytes * costs_.kilobyte_microseconds)));
  const Duration time = wait_at(port) + Duration(int64_t(work.count() / KNOB(PORT, 1)));
  xs.port_wait += seconds(wait_at(port)); xs.port_passes++; x_port_work[&port] += seconds(work) / KNOB(PORT, 1);
  port.queue.emplace_back(timeline_.now() + time, packets);
  port.queued_packets += packets;
  flight.time += time;
}

}  // namespace ferry::simulator
