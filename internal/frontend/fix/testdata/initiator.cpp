// Usage: initiator SETTINGS PASSWORD
// Sends each line of standard input, such as "35=D 11=A", and prints each reply and each Reject in either direction.
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <chrono>
#include <iostream>
#include <sstream>
#include <thread>

struct Application : FIX::NullApplication {
  std::string password;

  void toAdmin(FIX::Message& message, const FIX::SessionID& session) override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Logon) message.setField(FIX::Password(password));
    fromAdmin(message, session);
  }
  void fromAdmin(const FIX::Message& message, const FIX::SessionID& session) noexcept override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Reject) fromApp(message, session);
  }
  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override { std::cout << message << std::endl; }
};

FIX::Message parseMessage(const std::string& line) {
  FIX::Message message;
  message.setField(FIX::TransactTime());
  std::istringstream fields(line);
  int tag;
  char separator;
  FIX::Group quoteSet(FIX::FIELD::NoQuoteSets, FIX::FIELD::QuoteSetID), quoteEntry(FIX::FIELD::NoQuoteEntries, FIX::FIELD::QuoteEntryID);
  FIX::FieldMap* section = &message;
  for (std::string value; fields >> tag >> separator >> value;) {
    if (tag == FIX::FIELD::MsgType) message.getHeader().setField(tag, value);
    else if (tag == FIX::FIELD::NoQuoteSets) section = &quoteSet;
    else if (tag == FIX::FIELD::NoQuoteEntries) section = &quoteEntry;
    else section->setField(tag, value);
  }
  if (section == &quoteEntry) {
    quoteSet.addGroup(quoteEntry);
    message.addGroup(quoteSet);
  }
  return message;
}

int main(int, char** arguments) {
  FIX::SessionSettings settings(arguments[1]);
  Application application;
  application.password = arguments[2];
  FIX::FileStoreFactory store(settings);
  FIX::SocketInitiator initiator(application, store, settings);
  initiator.start();
  while (!initiator.isLoggedOn()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  for (std::string line; std::getline(std::cin, line);) {
    FIX::Message message = parseMessage(line);
    FIX::Session::sendToTarget(message, *settings.getSessions().begin());
  }
  initiator.stop();
}
