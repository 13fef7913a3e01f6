#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/units.h"
#include "net/crypto.h"
#include "net/transport.h"

// Links between the nodes of a farm with secrets are TLS 1.3, with the farm's key as an external
// pre-shared key (RFC 8446, section 2.2) and no certificates. Every handshake also has an X25519
// exchange, so recorded traffic stays secret even if the farm's key later leaks.
//
// All nodes have the same key, so the key alone cannot show which node has answered. The dialler
// therefore names the address that it dialled in the key's identity, which the handshake
// authenticates, and a listener accepts only its own. Without that check, someone on the network
// could have a message for one node delivered to another, or back to its sender.
namespace ferry {

// One end of one link. It does no I/O: its owner moves the bytes to and from the socket.
class TlsSession {
 public:
  // The heap that one end takes once the handshake is over, and before that.
  static constexpr uint64_t kEstablishedBytes = 16 * kKilobyte;
  static constexpr uint64_t kHandshakeBytes = 48 * kKilobyte;
  // A listener keeps no more than this of a stranger's input. Ferry's ClientHello is a third of it.
  static constexpr size_t kMaxClientHelloBytes = 1024;
  // A link may live for months, and AES-GCM's margin shrinks with every record under one key.
  static constexpr uint32_t kRecordsPerKey = 1 << 16;

  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Takes bytes from the peer, passes on what they decrypt to, and appends any answer to `output`.
  // A dialler starts the handshake by calling it with no bytes. It returns false, and the link must
  // then be closed, if the peer has broken the protocol or if `on_plaintext` has returned false.
  bool receive(ByteView input, Bytes& output, const std::function<bool(ByteView)>& on_plaintext);
  // Appends the records to `output`. The session must be established.
  void encrypt(ByteView plaintext, Bytes& output);

  // Whether the peer's hello was made with the farm's key. A replayed hello also passes this test.
  bool has_keyed_hello() const;
  // Whether the peer has proved that it has the key now.
  bool is_established() const;
  // The memory that a record takes while it is incomplete.
  size_t held_bytes() const;

 private:
  friend class LinkTls;
  struct Callbacks;

  TlsSession(const class LinkTls& node, std::string identity);

  bool is_dialler() const { return !identity_.empty(); }
  void start();
  bool receive_client_hello(ByteView input);
  bool shake_hands();
  bool decrypt(const std::function<bool(ByteView)>& on_plaintext);

  const LinkTls& node_;
  const std::string identity_;  // What a dialler asks for. It is empty at a listener.
  Bytes client_hello_;          // While it is incomplete.
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteView input_;  // OpenSSL reads and writes these two during a call.
  Bytes* output_ = nullptr;
  uint32_t records_under_key_ = 0;
};

// What all the links of one node share. It must outlive their sessions.
class LinkTls {
 public:
  // `aliases` are addresses that a person typed, which may differ from what the node there calls
  // itself. Any node of the farm except this one may answer at an alias.
  LinkTls(const Bits256& farm_key, const Address& own, std::vector<Address> aliases);

  std::unique_ptr<TlsSession> dial(const Address& to) const;
  std::unique_ptr<TlsSession> accept() const;

 private:
  friend class TlsSession;

  bool answers_to(std::string_view identity) const;

  Bits256 key_;
  std::string own_identity_;
  std::string identity_for_aliases_;
  std::vector<Address> aliases_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace ferry
