#include "net/link_tls.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <openssl/ssl.h>

#include "net/authority.h"
#include "net/openssl.h"
#include "net/tls.h"
#include "support/noise.h"

namespace ferry::testing {
namespace {

// One end of a link, with all that it has decrypted.
struct End {
  // Returns its answer, or nothing if it has closed the link.
  std::optional<Bytes> hear(ByteView input) {
    Bytes output;
    const bool is_open = session->receive(input, output, [&](ByteView bytes) {
      append(plaintext, bytes);
      return true;
    });
    return is_open ? std::optional(output) : std::nullopt;
  }
  Bytes encrypt(ByteView bytes) const {
    Bytes records;
    session->encrypt(bytes, records);
    return records;
  }

  std::unique_ptr<TlsSession> session;
  Bytes plaintext;
};

// Returns whether both ends are established. `tamper` may change each of the three flights.
bool shake_hands(End& dialler, End& listener,
                 const std::function<void(int flight, Bytes&)>& tamper = {}) {
  std::optional<Bytes> flight = dialler.hear({});
  for (int number = 0; number < 3 && flight; ++number) {
    if (tamper) tamper(number, *flight);
    flight = (number == 1 ? dialler : listener).hear(*flight);
  }
  return flight && dialler.session->is_established() && listener.session->is_established();
}

bool links(const LinkTls& from, const Address& dialled, const LinkTls& at) {
  End dialler{from.dial(dialled)};
  End listener{at.accept()};
  return shake_hands(dialler, listener);
}

// OpenSSL used in the ordinary way, as any other program would.
struct OrdinaryEnd {
  explicit OrdinaryEnd(const std::shared_ptr<SSL_CTX>& context)
      : ssl(owned(SSL_new(context.get()), SSL_free)) {
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }
  Bytes answer(int (*step)(SSL*), ByteView input) const {
    BIO_write(SSL_get_rbio(ssl.get()), input.data(), static_cast<int>(input.size()));
    step(ssl.get());
    Bytes output(BIO_ctrl_pending(SSL_get_wbio(ssl.get())));
    BIO_read(SSL_get_wbio(ssl.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  std::shared_ptr<SSL> ssl;
};

class LinkTlsTest : public ::testing::Test {
 protected:
  const Bits256 key = draw_secret();
  const LinkTls a{key, "a:1", {"alias:1"}};
  const LinkTls b{key, "b:1", {}};
  End dialler{a.dial("b:1")};
  End listener{b.accept()};
};

TEST_F(LinkTlsTest, HidesAStreamAndDeliversItHoweverItIsCut) {
  const Bytes hello = dialler.hear({}).value();
  for (const uint8_t byte : ByteView(hello).first(hello.size() - 1))
    ASSERT_EQ(listener.hear({&byte, 1}), Bytes());
  Bytes stream = dialler.hear(listener.hear(ByteView(hello).last(1)).value()).value();
  const Bytes secret = noise(40000);
  append(stream, dialler.encrypt(secret));
  EXPECT_EQ(text_of(stream).find(text_of(secret).substr(0, 16)), std::string::npos);
  for (const uint8_t byte : stream) ASSERT_EQ(listener.hear({&byte, 1}), Bytes());
  EXPECT_EQ(listener.plaintext, secret);
}

TEST_F(LinkTlsTest, CountsAnIncompleteRecordAsHeld) {
  ASSERT_TRUE(shake_hands(dialler, listener));
  for (const uint8_t byte : dialler.encrypt(noise(10))) {
    ASSERT_TRUE(listener.hear({&byte, 1}));
    EXPECT_EQ(listener.session->held_bytes() > 16384, listener.plaintext.empty());
  }
}

TEST_F(LinkTlsTest, NeedsTheSameKeyAtBothEnds) {
  EXPECT_TRUE(links(a, "b:1", b));
  EXPECT_FALSE(links(LinkTls(draw_secret(), "a:1", {}), "b:1", b));
  EXPECT_FALSE(links(a, "b:1", LinkTls(draw_secret(), "b:1", {})));
}

TEST_F(LinkTlsTest, AConnectionCannotBeTurnedBackOrAside) {
  EXPECT_FALSE(links(a, "b:1", a));
  EXPECT_FALSE(links(a, "c:1", b));
  EXPECT_FALSE(links(a, "alias:1", a));
  EXPECT_TRUE(links(a, "alias:1", b));
}

TEST_F(LinkTlsTest, EveryByteOfTheHandshakeCounts) {
  for (int flight = 0; flight < 3; ++flight) {
    // TLS ignores the version in the header of a record that is not yet encrypted.
    for (size_t place = 3, size = place + 1; place < size; ++place) {
      End from{a.dial("b:1")};
      End to{b.accept()};
      EXPECT_FALSE(shake_hands(from, to,
                               [&](int number, Bytes& bytes) {
                                 if (number != flight) return;
                                 size = bytes.size();
                                 bytes[place] ^= 1;
                               }))
          << "flight " << flight << ", byte " << place;
    }
  }
}

TEST_F(LinkTlsTest, NeitherEndOfARecordedConnectionCanBeReplayed) {
  std::array<Bytes, 3> flights;
  ASSERT_TRUE(shake_hands(dialler, listener,
                          [&](int number, Bytes& bytes) { flights.at(number) = bytes; }));
  End other_dialler{a.dial("b:1")};
  other_dialler.hear({});
  EXPECT_FALSE(other_dialler.hear(flights[1]));
  End other_listener{b.accept()};
  EXPECT_TRUE(other_listener.hear(flights[0]));
  EXPECT_FALSE(other_listener.hear(flights[2]));
}

TEST_F(LinkTlsTest, RefusesARecordThatIsChangedRepeatedOrOutOfOrder) {
  const auto is_refused = [&](const std::function<Bytes(Bytes first, Bytes second)>& mix) {
    End from{a.dial("b:1")};
    End to{b.accept()};
    EXPECT_TRUE(shake_hands(from, to) && to.hear(from.encrypt(noise(1))));
    const Bytes first = from.encrypt(noise(2));
    return !to.hear(mix(first, from.encrypt(noise(2))));
  };
  EXPECT_FALSE(is_refused([](Bytes first, const Bytes&) { return first; }));
  EXPECT_TRUE(is_refused([](const Bytes&, Bytes second) { return second; }));
  EXPECT_TRUE(is_refused([](Bytes first, const Bytes&) {
    append(first, Bytes(first));
    return first;
  }));
  EXPECT_TRUE(is_refused([](Bytes first, const Bytes&) {
    first[5] ^= 1;
    return first;
  }));
}

TEST_F(LinkTlsTest, ChangesItsKeyAsALinkAges) {
  ASSERT_TRUE(shake_hands(dialler, listener));
  const size_t record_bytes = dialler.encrypt(noise(1)).size();
  End from{a.dial("b:1")};
  End to{b.accept()};
  ASSERT_TRUE(shake_hands(from, to));
  int key_updates = 0;
  for (uint32_t record = 0; record <= 2 * TlsSession::kRecordsPerKey; ++record) {
    const Bytes records = from.encrypt(noise(1));
    key_updates += records.size() > record_bytes ? 1 : 0;
    ASSERT_EQ(to.hear(records), Bytes());
  }
  EXPECT_EQ(key_updates, 2);
  EXPECT_EQ(to.plaintext.size(), 2 * TlsSession::kRecordsPerKey + 1);
}

TEST_F(LinkTlsTest, AListenerDropsAStrangerAtItsFirstRecord) {
  // For this group the client sends no key share that the listener can use, so TLS would ask again.
  for (const char* groups : {"X25519", "P-256:X25519"}) {
    const OrdinaryEnd client(owned(SSL_CTX_new(TLS_client_method()), SSL_CTX_free));
    SSL_set1_groups_list(client.ssl.get(), groups);
    EXPECT_FALSE(End{b.accept()}.hear(client.answer(SSL_connect, {})));
  }
  EXPECT_FALSE(End{b.accept()}.hear(Bytes{0x16, 3, 1, 0x3f, 0xff}));
  // A whole record that holds only the start of a long ClientHello.
  EXPECT_FALSE(End{b.accept()}.hear(Bytes{0x16, 3, 1, 0, 4, 1, 1, 0, 0}));
  EXPECT_FALSE(End{b.accept()}.hear(bytes_of("f")));
}

TEST_F(LinkTlsTest, ADiallerRefusesACertificateInPlaceOfTheKey) {
  const CertifiedKey authority = create_ca();
  const CertifiedKey identity = certify_hosts(authority, {"b"});
  const OrdinaryEnd server(Tls(authority.certificate, identity.certificate, identity.key)
                               .server_context(Tls::Clients::kAnyone));
  const Bytes answer = server.answer(SSL_accept, dialler.hear({}).value());
  ASSERT_GT(answer.size(), 500);
  EXPECT_FALSE(dialler.hear(answer));
}

// The worker's budget relies on these sizes. Under a sanitizer the allocator reports nothing.
TEST_F(LinkTlsTest, TakesNoMoreMemoryThanItDeclares) {
  ASSERT_TRUE(shake_hands(dialler, listener));
  constexpr size_t kLinks = 100;
  std::vector<End> ends;
  ends.reserve(4 * kLinks);
  const auto heap_per_end = [&](const std::function<void(End&, End&)>& advance) {
    const size_t before = mallinfo2().uordblks;
    for (size_t link = 0; link < kLinks; ++link) {
      End& from = ends.emplace_back(End{a.dial("b:1")});
      advance(from, ends.emplace_back(End{b.accept()}));
    }
    return (mallinfo2().uordblks - before) / (2 * kLinks);
  };
  const size_t established = heap_per_end([](End& from, End& to) {
    EXPECT_TRUE(shake_hands(from, to) && to.hear(from.encrypt(noise(1))));
  });
  const size_t shaking_hands =
      heap_per_end([](End& from, End& to) { EXPECT_TRUE(to.hear(from.hear({}).value())); });
  RecordProperty("established", static_cast<int>(established));
  RecordProperty("shaking_hands", static_cast<int>(shaking_hands));
  EXPECT_LE(established, TlsSession::kEstablishedBytes);
  EXPECT_LE(shaking_hands, TlsSession::kHandshakeBytes);
}

}  // namespace
}  // namespace ferry::testing
