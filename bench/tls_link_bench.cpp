// TLS 1.3 with the farm's key as its pre-shared key, against Handshake and LinkCipher. Both ends
// are in this thread, with no sockets between them.

#include <benchmark/benchmark.h>
#include <malloc.h>
#include <openssl/ssl.h>

#include <cstring>

#include "net/framing.h"
#include "net/handshake.h"
#include "net/openssl.h"

namespace ferry {
namespace {

const Bits256 kKey{1};

class TlsLink {
 public:
  TlsLink() {
    BIO* there = BIO_new(BIO_s_mem());
    BIO* back = BIO_new(BIO_s_mem());
    BIO_up_ref(there);
    BIO_up_ref(back);
    SSL_set_bio(dialler_.get(), back, there);
    SSL_set_bio(listener_.get(), there, back);
    SSL_connect(dialler_.get());
    SSL_accept(listener_.get());
    FERRY_ASSERT(SSL_connect(dialler_.get()) == 1 && SSL_accept(listener_.get()) == 1);
  }

  void carry(Bytes& message) {
    const int size = static_cast<int>(message.size());
    FERRY_ASSERT(SSL_write(dialler_.get(), message.data(), size) == size);
    for (int got = 0; got < size;) got += SSL_read(listener_.get(), &message[got], size - got);
  }

 private:
  static SSL_CTX* context() {
    static SSL_CTX* const shared = [] {
      SSL_CTX* made = SSL_CTX_new(TLS_method());
      SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION);
      SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256");
      SSL_CTX_set1_groups_list(made, "X25519");
      SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);
      SSL_CTX_set_num_tickets(made, 0);
      SSL_CTX_set_psk_client_callback(
          made, [](SSL*, const char*, char* name, unsigned, uint8_t* key, unsigned) {
            std::strcpy(name, "ferry");
            return give_key(key);
          });
      SSL_CTX_set_psk_server_callback(
          made, [](SSL*, const char*, uint8_t* key, unsigned) { return give_key(key); });
      return made;
    }();
    return shared;
  }

  static unsigned give_key(uint8_t* into) {
    std::memcpy(into, kKey.data(), kKey.size());
    return kKey.size();
  }

  std::shared_ptr<SSL> dialler_ = owned(SSL_new(context()), SSL_free);
  std::shared_ptr<SSL> listener_ = owned(SSL_new(context()), SSL_free);
};

class SealedLink {
 public:
  SealedLink() {
    const Handshake handshake(kKey, "a:1", {});
    const Greeting greeting = handshake.greet();
    Handshake::Answer answer = handshake.answer(greeting).value();
    dialler_ = handshake.conclude(greeting, answer.challenge, "a:1");
    listener_.emplace(std::move(answer.cipher));
  }

  void carry(Bytes& message) {
    auto length = std::bit_cast<std::array<uint8_t, 4>>(static_cast<FrameLength>(message.size()));
    for (const std::span<uint8_t> record : {std::span<uint8_t>(length), std::span(message)}) {
      const LinkCipher::Tag tag = dialler_->seal(record);
      FERRY_ASSERT(listener_->feed(record, [](ByteView) {}) &&
                   listener_->feed(tag, [](ByteView) {}));
    }
  }

 private:
  std::optional<LinkCipher> dialler_;
  std::optional<FrameReader> listener_;
};

template <typename Link>
void open(benchmark::State& state) {
  for ([[maybe_unused]] const auto round : state) Link();
  const size_t before = mallinfo2().uordblks;
  std::vector<Link> links(1000);
  Bytes message(64);
  for (Link& link : links) link.carry(message);
  state.counters["heap_of_both_ends"] = static_cast<double>(mallinfo2().uordblks - before) / 1000;
}
BENCHMARK(open<TlsLink>);
BENCHMARK(open<SealedLink>);

template <typename Link>
void carry(benchmark::State& state) {
  Link link;
  Bytes message(state.range(0));
  for ([[maybe_unused]] const auto round : state) link.carry(message);
}
BENCHMARK(carry<TlsLink>)->Arg(64)->Arg(4 << 10)->Arg(64 << 10);
BENCHMARK(carry<SealedLink>)->Arg(64)->Arg(4 << 10)->Arg(64 << 10);

}  // namespace
}  // namespace ferry
