<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.07">
  <SctiesTxCxlReq>
    <AcctOwnrTxId>
      <SctiesSttlmTxId><TxId>A-1</TxId><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId>
    </AcctOwnrTxId>
  </SctiesTxCxlReq>
</Document>
