<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11">
  <SctiesSttlmTxInstr>
    <TxId>A-1</TxId>
    <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
    <TradDtls>
      <TradDt><Dt><Dt>2027-03-01</Dt></Dt></TradDt>
      <SttlmDt><Dt><Dt>2027-03-02</Dt></Dt></SttlmDt>
    </TradDtls>
    <FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
    <QtyAndAcctDtls>
      <SttlmQty><Qty><Unit>1000</Unit></Qty></SttlmQty>
      <SfkpgAcct><Id>100</Id></SfkpgAcct>
    </QtyAndAcctDtls>
    <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
    <RcvgSttlmPties>
      <Pty1><Id><NmAndAdr><Nm>birch</Nm></NmAndAdr></Id></Pty1>
    </RcvgSttlmPties>
    <SttlmAmt><Amt Ccy="USD">420000.01</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>
  </SctiesSttlmTxInstr>
</Document>
